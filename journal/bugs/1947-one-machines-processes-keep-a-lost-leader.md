# 1947. A leader that most callers had lost kept its place for one machine's processes

Status: fixed
Found by: the tester of the network path, before any release had it

**How it showed.** Six machines with 99% of the commits were cut off from the leader, and a seventh had two light processes. It never handed over.

**Cause.** The fix of 1817 counted those who complain by machine, and those who commit by process. It also asked for three to one.

**Fix.** One function, `Who::process`, names both, and more is enough.

**Test.** `stuck/one-machines-processes-keep-a-lost-leader`, which takes 1.5 s in each of its forms, as before 1817 was fixed.

**Cost.** Two processes with a bad link can outvote one that is sound, if its commits have also fallen by three quarters.
