# 1786. A takeover asked only the standby whose disk had failed

Status: fixed
Found by: the tester of regions

**How it showed.** Each takeover failed after 20 s, beside two healthy standbys with the same log.

**Cause.** A node that answered *unavailable* might have agreed, so the command asked no other. A failed disk always answers so.

**Fix.** Nodes with a disk fault are asked last. One that still answers, and has no new entry, has not agreed, and the next is asked.

**Test.** `no_heir_takes_over_from_below_the_seq_that_the_operator_accepted`.

**Cost.** None.
