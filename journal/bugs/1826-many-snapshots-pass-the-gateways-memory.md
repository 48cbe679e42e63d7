# 1826. Many feeds take a gateway to twice its `--memory`

Status: fixed
Found by: the tester of the clients

**Trigger.** Plain use. 900 callers start a feed with `snapshot`, as the Go and Java examples do, of a group of 20 MB. They read promptly.

**How it showed.** 2 of 2: 492 and 578 MiB, with `--memory 256MiB`. Control, with 20 feeds: 57 MiB. By hand, with the default 1 GiB, 3,900 idle feeds with no snapshot took 997 MiB, where connections and feeds should have half.

**Cause.** Fairly sure. Each feed's dump has a window and decoded chunks of its own (`Nodes::dump` in `crates/client/src/groups/feed.rs`), which nothing counts until its caller is slow. So the excess is for each feed. An idle feed also takes about 250 KiB, and is counted as 128 (`FEED_BYTES` in `crates/cli/src/gateway/watch.rs`). Where that goes was not traced.

**Fix.** A gateway reads one snapshot at a time for each 24 MiB, and each takes the room of its window before it is asked for. Each chunk takes its room at its length prefix, as batches do. That deletes the special case for slow readers. The script's peak is 162 MiB. 2,000 idle feeds took 121 KiB each, within the 128 that are counted, so that figure stays.

**Test.** `promise/many-snapshots-pass-the-gateways-memory`.

**Cost.** Snapshots beyond that number wait, and get 429 after the timeout. Slow readers keep their turns.
