# 1871. Expiries of many lanes pass the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** A job trims each of 1.5 million lanes with the documented `expire` operation, 2,000 in a commit, through `apply`. No fault. The node has 128 MiB and 64 shards.

**How it showed.** 3 of 3: peaks of 403, 840 and, with two million lanes, 832 MiB, against 256. In the last the bound was passed at 700,000 lanes, and another group's commits waited up to 1.4 s. Nothing was refused. There the memory comes back once the job has ended: 58 and 188 MiB after 15 s. The control, a `delete_range` with the same `before_seq`, peaks at 138. With `young`, where no message goes, the peaks were 724 and 611, and the control's 220.

It can last. Once, by hand, two million lanes were first filled with one message of 150 bytes each, and then each got an `expire` that took nothing. The node rested at 619 MiB, and after a clean restart it peaked at 608 with no load and held 325. By reading, `is_due` in `tree/sweep.rs` sweeps no run in which the floors hide nothing.

**Cause.** Each lane's `expire` left a floor of its own, which stayed in memory and in every manifest until its whole shard was merged. Nothing counted those, and nothing merged a shard whose floors hid nothing.

**Fix.** Beyond four floors in a shard, a flush writes an expiry with no `*` as a range delete. In a log, each beyond the first 64 weighs as one does. Floors that no range can stand for are counted, and once they would take a quarter of `--memory`, each shard that gains more than its share is merged whole. Roots and formats are unchanged. Commits do not wait for those merges, beyond what they do for any that are late.

**Test.** `crates/store/tests/maintenance/floors.rs`. The script now peaks at 117 MiB of 256. With only the range deletes it peaked at 289, since a flush's ranges took ten times the log that they came from.

**Cost.** Whole merges, in a store with very many patterns that have a `*`. That was not timed.
