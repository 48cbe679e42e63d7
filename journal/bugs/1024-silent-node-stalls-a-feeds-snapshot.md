# 1024. One silent node of three stalls a feed's snapshot, with no error

Status: fixed
Found by: the tester of the fixes of feeds

**How it showed.** One paused node of three stalled a feed's snapshot, with no error.

**Cause.** That of bug 1022. The fix of 954 had made it worse, by holding back errors while the dead dump was open.

**Fix.** That of bug 1022. The feed then starts the dump again on another copy.

**Test.** Its script, which CI runs.

**Cost.** None more.
