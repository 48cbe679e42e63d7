# 820. Repeated crashes take a node past its memory bound

Status: open
Found by: a run of every script

**How it shows.** A lone node on `--memory 128MiB` is killed every three to six seconds under 40,000 commits/s. From about its tenth life it peaks above the 256 MiB that are promised.
On a busy machine, three runs of `897adc64` reached 285, 329 and 351 MiB, and two of `a93f1730` 333 and 345.

**Cause.** Flushes count only from the next checkpoint, so lives that end before one leave ever longer logs to be read again. In a sampled heap profile, 140 to 150 MiB were such logs.
Reads load them within the budget, and borrow one more at a time. But flushes and reviews load a shard's whole log whatever the room. The helper's share is 2 MiB.

**What failed.** Counting a cold log in its flush's memory, so that fewer run at once, gave 413 and 341 MiB on a busy machine, and was undone. In its profile, reviews had loaded the logs that flushes no longer took,
and one borrowed log had 60 MiB. Left to try: flush a cold log file by file, skip reviews of it, and checkpoint as soon as the flushes that an open asks for have ended.

Expected to fail: promise/memory-after-crashes
