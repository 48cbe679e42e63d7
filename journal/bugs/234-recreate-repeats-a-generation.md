# 234. A second `--recreate` repeated the first one's generation

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** Judged by a partition that had missed the first recreation, it drew the same generation, and both sets of nodes
served.

**Cause.** The first fix for 10 caused it, by counting generations up from a map that may be old.

**Fix.** The generation comes from the clock again. Two commands are kept apart by a claim that is no part of the map: see 238.

**Test.** `a_recreation_by_an_old_map_does_not_repeat_a_generation`, which fails without the fix.
`lose/recreate-repeats-a-generation` exits 0.

**Cost.** None.
