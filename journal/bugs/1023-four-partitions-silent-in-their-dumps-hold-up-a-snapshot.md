# 1023. Four partitions that fall silent in their dumps hold up a snapshot (955 by another way)

Status: fixed
Found by: the tester of the fixes of feeds

**How it showed.** Four partitions that were paused in the middle of their dumps held up a snapshot for good.

**Cause.** That of bug 1022. The fix of 955 had covered only a dump that does not open.

**Fix.** That of bug 1022.

**Test.** Its script, which CI runs.

**Cost.** None more.

**What is left.** Those four keep their turns for one timeout.
