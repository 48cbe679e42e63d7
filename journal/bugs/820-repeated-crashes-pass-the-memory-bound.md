# 820. Repeated crashes take a node past its memory bound

Status: partly fixed
Found by: a run of every script

**How it shows.** A lone node on `--memory 128MiB` is killed every three to six seconds under 40,000 commits/s. From about its tenth life it peaks above the 256 MiB that are promised.
On a busy machine, three runs of `897adc64` reached 285, 329 and 351 MiB, and two of `a93f1730` 333 and 345.

**Cause.** Flushes count only from the next checkpoint, so lives that end before one leave ever longer logs to be read again. In a sampled heap profile, 140 to 150 MiB were such logs.
Reads load them within the budget, and borrow one more at a time. But flushes and reviews load a shard's whole log whatever the room. The helper's share is 2 MiB.

**What failed.** Counting a cold log in its flush's memory, so that fewer run at once, gave 413 and 341 MiB on a busy machine, and was undone. In its profile, reviews had loaded the logs that flushes no longer took,
and one borrowed log had 60 MiB.

**Fix.** The flush of a large cold log now asks for a checkpoint, so the next crash does not undo it. The first checkpoint after a crash takes half a second, not ten, so it holds up none of those.
Flushes count a cold log in their memory, and reviews only borrow one (bug 449).

**Test.** `a_log_does_not_grow_with_each_crash` in `crates/store/tests/crash_memory.rs` fails without the fix. The script peaked at 281 MiB before, and at 233, 272 and 217 after, on a shared machine whose load varied. The parts were not measured apart.
The largest urgent log now also goes first. With that, and a load average near 90, it peaked at 297 and 314.

**What is left.** Where flushes get too little of the processor, cold logs still seem to grow, since only logs in memory hold commits back. Left to try: count cold logs in that push-back.

**Cost.** More checkpoints in the seconds after a crash, so commits may be slower then. That was not measured.

Known issue: on a very busy machine, a node that is killed every few seconds under load can pass `--memory` plus 128 MiB.

Expected to fail: promise/memory-after-crashes
