# 820. Repeated crashes take a node past its memory bound

Status: open
Found by: a run of every script

**How it shows.** A lone node on `--memory 128MiB` is killed every three to six seconds under 40,000 commits/s. From about its tenth life it peaks above the 256 MiB that are promised.
On a busy machine, three runs of `897adc64` reached 285, 329 and 351 MiB, and two of `a93f1730` 333 and 345.

**Cause.** It is not known. The script held before it counted the helper process's memory, so start with that share.

Expected to fail: promise/memory-after-crashes
