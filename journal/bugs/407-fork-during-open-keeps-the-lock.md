# 407. A child that was forked while the store opened kept its lock

Status: fixed
Found by: the tester of the core

**How it showed.** A program forked 150 times while it opened a store, and was then killed. The directory stayed locked in 22 of 36 tries.

**Cause**, **Fix**, **Test** and **Cost** are those of bug 411, which is the same bug, found by reading at the same time.
