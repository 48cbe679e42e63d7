# 196. `AsyncClient` went on sending a cancelled commit, behind its task's later one

Status: fixed
Found by: the tester of the clients

**How it showed.** After `wait_for` and a restart of the node, all 20 tasks held a receipt for "new", and up to 19 keys held "old".

**Cause.** A group retried in a task of its own, which never looked at who still waited.

**Fix.** Cancelling takes the commit out of all later tries. If one may be on its way, the next commit settles it first, as in 4.

**Test.** `test_a_cancelled_commit_is_not_tried_again_behind_a_later_one` read "old" without the fix. `test_a_cancelled_commit_leaves_its_group_alone`
counted on an unsent, cancelled commit being saved, and now asserts that it is not. The finder's script exits 0.

**Cost.** None known; not measured.
