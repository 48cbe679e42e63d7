# 917. Returning node says delete its saved commits

Status: fixed
Found by: the tester of replication

**How it showed.** A lost node that had been replaced told the operator to delete the last copy of saved commits.

**Cause.** Every removed node gave the same advice.

**Fix.** A removal carries its reporter's era. A node whose log is of an earlier one says that it may hold saved commits.

**Test.** `epochs::a_lost_node_that_was_replaced_does_not_ask_to_be_deleted`.

**Cost.** None.
