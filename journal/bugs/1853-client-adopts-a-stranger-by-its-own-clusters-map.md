# 1853. A client adopts a stranger by its own cluster's map

Status: fixed
Found by: CI

**How it showed.** `a_lasting_error_lets_no_later_commit_pass_one_that_timed_out` gave up after 60 s on a crowded machine. It did so again in 1 of 500 runs with 40 on one core, where the client then called its own cluster a stranger, for good.

**Cause.** The client was at fault. Where one side has no cluster nonce, it judges a node by that node's map. It asks for the map in a second call to the same address. The address led to another cluster for the first call, and back to its own for the second. So it took the stranger's store and members for its own.

**Fix.** A map counts only if it names the node, or one of that node's members.

**Test.** `a_stranger_is_not_recognized_by_the_map_of_one_of_ours` forces that order.

**Cost.** None.
