# 236. A missing `map` was not taken from its spare

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** With the file gone, the only node of partition 0 let `add-partition` give out a live number.

**Cause.** The fix for 116 read the spare only after damage.

**Fix.** It is read when the file is missing too.

**Test.** `a_node_whose_map_is_missing_takes_the_spare`, which fails without the fix. `lose/missing-map-doubles-a-partition` exits
0.

**Cost.** None.
