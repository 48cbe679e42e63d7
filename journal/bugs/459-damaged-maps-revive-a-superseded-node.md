# 459. Damage to both copies of the map revived a superseded node

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** The old node of a recreated lone partition started with wrong bytes in `map` and `map.spare`, and served old data. No node ever calls it.

**Cause.** Such a map counted as empty (320). So the node had forgotten what it had heard, and knew nobody to ask.

**Fix.** With a damaged spare and no whole copy, a node keeps its store closed until another gives it a map, and then checks in as at any start. Only a
current member is called, by its peers at once or by gossip.

**Test.** `fleet::recreation::a_node_with_no_whole_map_serves_only_once_it_is_given_one`: without the fix the old node answered a read.

**What failed.** Nothing was tried. A file that says "superseded" was thought of, but a node that was off during the recreation would have none.

**Cost.** Such a lone node waits for gossip, which calls it about every 10 s. The only node of a cluster waits until both files are removed, and says so.

**Second fix.** A directory of 0.2.0 has no spare, and its damaged map still counted as empty. It now waits too. `a_node_that_has_lost_its_map_gives_out_no_live_number`
required that it serve, and now forbids it.
