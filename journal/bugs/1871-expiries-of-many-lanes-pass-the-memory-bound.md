# 1871. Expiries of many lanes pass the memory bound

Status: open
Found by: the tester of the core

**Trigger.** A job trims each of 1.5 million lanes with the documented `expire` operation, 2,000 in a commit, through `apply`. No fault. The node has 128 MiB and 64 shards.

**How it showed.** 3 of 3: peaks of 403, 840 and, with two million lanes, 832 MiB, against 256. In the last the bound was passed at 700,000 lanes, and another group's commits waited up to 1.4 s. Nothing was refused. There the memory comes back once the job has ended: 58 and 188 MiB after 15 s. The control, a `delete_range` with the same `before_seq`, peaks at 138. With `young`, where no message goes, the peaks were 724 and 611, and the control's 220.

It can last. Once, by hand, two million lanes were first filled with one message of 150 bytes each, and then each got an `expire` that took nothing. The node rested at 619 MiB, and after a clean restart it peaked at 608 with no load and held 325. By reading, `is_due` in `tree/sweep.rs` sweeps no run in which the floors hide nothing.

**Cause.** By reading, and not profiled. Each lane's `expire` leaves a floor of its own. While it is in a log, `LogFloors` counts it. A flush moves it to `Contents::floors` in `crates/tree/src/tree/expiry.rs`, which I found nothing to count, and frees the budget for more. It stays there until a sweep of the whole shard, and `Arc::make_mut` copies the shard's whole map for each change that meets a sharer.

**Fix** (not tried). Count a set's floors in the budget, so that commits wait for the sweep. Or turn an `expire` with no `*` into a range delete.

**Elsewhere.** By reading, many groups that each have a retention rule raise one floor each.

**Test.** `promise/expiries-of-many-lanes-pass-the-memory-bound`, which is expected to fail.
