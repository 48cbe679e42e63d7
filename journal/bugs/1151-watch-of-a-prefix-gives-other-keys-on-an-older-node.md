# 1151. Watch of a prefix gives other keys on an older node

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** `watch --prefix` against a node of 0.3.0 or earlier printed other prefixes' commits, and exited 0. Two earlier testers had seen it.

**Cause.** Those nodes ignore `WatchRequest.prefixes`, and the client trusted them.

**Fix.** The client sifts what it gets, with the sieve that nodes use, which moved to the crate of types.

**Test.** `test_watch_keeps_to_its_prefix_if_the_node_ignores_it`, and the script `wrong/watch-of-a-prefix-gives-other-keys-on-an-older-node`.

**Cost.** A feed with prefixes tests and copies each operation once more. That was not timed.

**Wrong guesses.** To refuse at the first foreign key, as `dump` refuses, would have let other prefixes' range deletes through.

**Since 0.6.0** no node or client works beside a node from before 0.5.0, so the client's sieve and both tests are gone.
