# 411. A fork between the open of a lock file and its lock still shared the lock

Status: fixed
Found by: a reading of the fix of bug 93

**How it showed.** From reading. Such a child, if it never calls `exec`, keeps the directory locked after its parent is killed.

**Cause.** A descriptor was withheld from children only once it was locked.

**Fix.** `lock` and `watermark` are withheld as they are opened. If a fork came meanwhile, the file is opened again.

**Test.** `disk::forks::tests::a_child_that_comes_during_an_open_does_not_share_the_file` forks inside the open, and fails without the second one.

**Cost.** None.
