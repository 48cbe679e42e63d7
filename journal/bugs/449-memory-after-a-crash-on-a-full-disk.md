# 449. After a crash on a full disk, reads take a node past its memory bound

Status: open
Found by: the tester of the store's latest fixes

**How it showed.** A lone node with 256 MiB was killed under load, and another program filled its disk. After the restart one scan of each shard took it to 413 to 433 MiB, against 384. With room it took at most 216.
The script can miss it: in five more runs it showed the fault 2 times.

**Cause.** It is bug 77, where that fix cannot work: the open has no room for its flushes, and reads then load all the logs.

**What failed.** No fix was tried. Left to try: have the open checkpoint and reclaim between its rounds, or have a read wait while the loaded logs exceed the budget.

Known issue: after a crash, reads can take a node past `--memory` plus 128 MiB if its disk is full. Free some space before the restart.

Expected to fail: promise/memory-after-a-crash-on-a-full-disk (race)
