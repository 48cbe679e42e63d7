# 449. After a crash on a full disk, reads take a node past its memory bound

Status: fixed
Found by: the tester of the store's latest fixes
Last fix tried by: the tester of the store's fixes, who ran it

**How it showed.** A lone node with 256 MiB was killed under load, and another program filled its disk. After the restart one scan of each shard took it to 413 to 433 MiB, against 384. With room it took at most 216.
The script can miss it: in five more runs it showed the fault 2 times.

**Cause.** It is bug 77, where that fix cannot work: the open has no room for its flushes, and reads then load all the logs.

**Fix.** Once a flush of the open finds no room, it goes on a shard at a time, and may dig into the reserve as later flushes do. Whenever one still has none, it runs a checkpoint, which frees the commit log,
the logs that it has flushed and the tables that the crash left unnamed. The planner waits meanwhile. The survey of history now starts first, since a reclaim before it would take the logs' parts for unneeded.

**Test.** `reads_after_a_crash_on_a_full_disk_load_no_more_than_the_budget` in `crates/store/tests/crash_memory.rs` fails without the fix. The script peaked at 208 to 213 MiB in five runs, and the unfixed code at 426.
Simulated replicas open inside jobs, which may not wait, so they skip the checkpoint, so CI does not test that for a replica. Three real copies on 128 MiB were killed and restarted on full disks once: they answered every read within 4 s, took at most 134 MiB, and verified.

**What failed.** The test's first form passed without the fix: it shrank the disk, and the floor with it. Unloading logs was read and not built, since a flush, a relocation and a rollback all take a loaded log to stay so.
A read that waits for a flush would stop reads on a full disk.

**Cost.** Such an open takes as long as those checkpoints and flushes. That was not measured.

**Second fix.** The open no longer flushes, and a read [borrows a log](../storage/restart.md) that does not fit, so reads keep to the budget on any disk.

**Third fix.** A review, or a flush that then failed, still loaded its log for good. A review now borrows it too. A flush reads a cold log into memory of its own, which counts toward the flushes' limit and goes when it ends.
So no log needs unloading. `nor_does_the_store_s_own_work` in `crash_memory.rs` was the expected failure. A flush that keeps failing reads its log each time.
