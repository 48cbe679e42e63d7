# 820. Repeated crashes take a node past its memory bound

Status: fixed
Found by: a run of every script

**How it shows.** A lone node on `--memory 128MiB` is killed every three to six seconds under 40,000 commits/s. From about its tenth life it peaks above the 256 MiB that are promised.
On a busy machine, three runs of `897adc64` reached 285, 329 and 351 MiB, and two of `a93f1730` 333 and 345.

**Cause.** Flushes count only from the next checkpoint, so lives that end before one leave ever longer logs to be read again. In a sampled heap profile, 140 to 150 MiB were such logs.
Reads load them within the budget, and borrow one more at a time. But flushes and reviews load a shard's whole log whatever the room. The helper's share is 2 MiB.

**What failed.** Counting a cold log in its flush's memory, so that fewer run at once, gave 413 and 341 MiB on a busy machine, and was undone. In its profile, reviews had loaded the logs that flushes no longer took,
and one borrowed log had 60 MiB.

**First fix.** The flush of a large cold log now asks for a checkpoint, so the next crash does not undo it. The first checkpoint after a crash takes half a second, not ten, so it holds up none of those.
Flushes count a cold log in their memory, and reviews only borrow one (bug 449).

**Test.** `a_log_does_not_grow_with_each_crash` in `crates/store/tests/crash_memory.rs` fails without the fix. The script peaked at 281 MiB before, and at 233, 272 and 217 after, on a shared machine whose load varied. The parts were not measured apart.
The largest urgent log now also goes first. With that, and a load average near 90, it peaked at 297 and 314.

**Second fix.** The bound had held in 0.3.0, whose open made those flushes before it served (bug 77). That was taken out for speed, and the first fix only raced the next crash.
The open now makes them again, and also flushes any log that is longer than a running store lets one grow. It reads a few files at a time, a quarter of the budget in all, where 0.3.0 read a shard's whole log.
What the disk has no room for is left to the background, and reads borrow those logs as before.

**Test.** `nor_where_the_crashes_leave_background_work_no_time` fails without it. On the same four busy cores, `promise/memory-after-crashes` peaked at 305 MiB with 0.4.0, and at 219 now.

**Cost.** A restart after a crash under load waits for those flushes. In the script's 70 s the node had 16 lives, against 24, though in a less optimized build.
