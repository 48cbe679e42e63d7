# 473. Python sent a given-up commit again under a new fence, and it landed behind a later one

Status: fixed
Found by: the tester of the clients and connectors
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** A commit with its caller's identity was cancelled around a restart. The next commit sent it again in the background, that copy was delayed, and
it overwrote the next commit's value. Release 0.2.0 sends no such copies, and makes no such promise.

**Cause.** The fix of 4. Two answers to `Locate` had passed each other, so the new fence did not count as later than the old, and the copy went under it. A fresh
answer then showed that the old fence was gone, and the client forgot the commit.

**Fix.** A copy goes only under a fence that a try has had, or to a leader that is known to be deposed. Otherwise the client asks for the leader afresh, which settles the question.

**Test.** `test_order.py` has a second plan, with slow answers to `Locate` and many cancellations around restarts. Without the fix it failed in 8 of 2,000 seeds, first at
seed 67. With it, 40,000 passed. `lose/python-resends-under-a-new-fence` exited 1 without the fix, and 0 five times with it.

**What failed.** To record the new fence was weighed, and is not enough. An earlier form of that plan showed the copy passing an even earlier commit, which had
not been shut out under that fence. And by reading, another call may forget the commit just before the copy leaves.

**Cost.** One more `Locate` in that case.
