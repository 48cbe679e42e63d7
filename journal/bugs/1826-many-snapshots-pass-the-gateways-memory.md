# 1826. Many feeds take a gateway to twice its `--memory`

Status: open
Found by: the tester of the clients

**Trigger.** Plain use. 900 callers start a feed with `snapshot`, as the Go and Java examples do, of a group of 20 MB. They read promptly.

**How it showed.** 2 of 2: 492 and 578 MiB, with `--memory 256MiB`. Control, with 20 feeds: 57 MiB. By hand, with the default 1 GiB, 3,900 idle feeds with no snapshot took 997 MiB, where connections and feeds should have half.

**Cause.** Fairly sure. Each feed's dump has a window and decoded chunks of its own (`Nodes::dump` in `crates/client/src/groups/feed.rs`), which nothing counts until its caller is slow. So the excess is for each feed. An idle feed also takes about 250 KiB, and is counted as 128 (`FEED_BYTES` in `crates/cli/src/gateway/watch.rs`). Where that goes was not traced.

**Fix.** Not tried. Take a dump's room before asking for it, and let dumps take turns. Measure an idle feed, and count that.

**Elsewhere.** A feed of all groups is counted once, and has a stream for each partition.

**Test.** `promise/many-snapshots-pass-the-gateways-memory`, which is expected to fail.
