# 1197. Operators move seals before a bursts backlog

Status: fixed
Found by: the tester of the fixes of moves

It is bug 1196.

**Test.** `stuck/operators-move-seals-before-a-bursts-backlog`.

**Cost.** That of 1196, whose fix this is.
