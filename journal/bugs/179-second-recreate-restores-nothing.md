# 179. A second `--recreate` beside an old node did nothing, with exit 0

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The restored store was ignored, and the partition had no leader.

**Cause.** Any seated node of a generation above 0 made the command pass for a rerun.

**Fix.** It is no rerun if a node holds a store that is unused, and a rerun waits until all nodes serve.

**Test.** `a_second_recreation_beside_an_old_node_does_not_pass_for_a_rerun`, which fails with the binary of 5e87bd0.

**Cost.** None.
