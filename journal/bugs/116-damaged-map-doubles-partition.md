# 116. After damage to a map, `add-partition` gave out a live number

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A lone node came back with only its own partition in its map, and the command took that for partition 0.

**Cause.** A damaged map counted as empty, and nothing checked that its numbers ran from 0.

**Fix.** `add-partition` refuses a map with a gap. The only node of partition 0 would see none, so each node keeps a second copy,
`map.spare`.

**Test.** `a_node_that_has_lost_its_map_gives_out_no_live_number`, which fails with the binary of 5e87bd0.
`lose/damaged-map-doubles-a-partition` exits 0.

**What failed.** With only the check for gaps, the test showed partition 0 giving out number 1 again.

**Cost.** A change of the map is written twice.
