# 28. `cluster replace NEW OLD` exited 0

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With the nodes in the wrong order it did nothing, and the manual then has a member's directory deleted.

**Cause.** "The second is a member and the first is not" was taken for a run that had finished.

**Fix.** That state now needs evidence that the first was a member: it answers with a seat of the partition, or is silent and the
placement names it. A placement keeps the last three addresses that left it.

**Test.** `a_replacement_in_the_wrong_order_fails`, which fails with the binary of 5e87bd0. `lose/reversed-replace-says-done`
exits 0.

**Cost.** A new field in the map, which nodes of 5e87bd0 drop. With those, a rerun after the old node is gone fails, and changes
nothing.
