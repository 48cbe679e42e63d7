# 1151. Watch of a prefix gives other keys on an older node

Status: open
Found by: the tester of upgrades and alerts

**Promise.** `watch --help`: "Show only operations that may change a key with this prefix". P345.

**Trigger.** This build's `watch --addr --prefix` against a node of 0.3.0 or earlier. The manual says to upgrade clients last, so it is minor. But step 3 installs the new binary, which is the command line too, while old nodes run.

**Seen.** It prints the commits of other prefixes, and exits 0. 3 of 3 with 0.3.0, once each with 0.1.0 and 0.2.0. The control holds. Two earlier testers saw it, and filed nothing. `dump --prefix` against 0.1.0 refuses, with "upgrade it".

**Cause.** By reading: the old node ignores `WatchRequest.prefixes`, and the client neither filters nor checks that it was heeded (`watch_cluster`, crates/cli/src/commands/watch.rs).

Expected to fail: wrong/watch-of-a-prefix-gives-other-keys-on-an-older-node
