# 1131. Dumps of two directories both miss a group that moves between them

Status: open
Found by: the fixer of 931

**Cause.** [Each dump is right by itself](../limits.md#dumps-of-two-directories-around-a-move). The library's snapshots have the same gap (1030).

**To try.** The reader of that proof saw that a dump could refuse unless moves are frozen, or it is given the earlier dumps' `positions`.

Expected to fail: wrong/dumps-around-a-whole-move-miss-the-group
