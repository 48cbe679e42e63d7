# 1994. A fixed number of callers is refused as an overload while disks are very slow

Status: open
Found by: the tester of the clients

**Trigger.** 100 tasks share a client, each with one tiny commit at a time, to groups of two lone partitions. Syncs take 2.2 s.

**How it showed.** 5 of 5: 874 to 4,531 commits were refused as `overloaded` in a minute, though each waited only about 7 s of its timeout of 90, and the nodes take all 100 in a batch. Syncs of 1 s (the control), 700 ms and 300 ms hold. 0.6.0 has it too, 2 of 2.

**Cause.** By reading, not traced. `Overload::end_period` in `crates/client/src/lane/overload.rs` counts a gap of 2 s between answers as four periods. The callers drift between the two lanes, so two successive higher peaks in one lane reach `SUSTAINED`. Refusals then renew it, as in `far-client-sheds-for-ever-after-a-slow-spell`.

**Test.** `promise/fixed-callers-are-refused-beside-slow-disks`, which is expected to fail.
