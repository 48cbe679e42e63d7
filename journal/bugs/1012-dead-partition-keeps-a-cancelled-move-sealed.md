# 1012. A dead partition keeps a cancelled move sealed

Status: fixed
Found by: the tester of the record

**How it showed.** With eleven old seals for a hung partition, a group whose move to a healthy one was cancelled could not be read for 20 s.

**Cause.** One task asked each seal's target in turn.

**Fix.** Each target is asked apart from the others, and only while it has an undecided seal.

**Test.** stuck/dead-partition-keeps-a-cancelled-move-sealed.

**Cost.** None.
