# 264. `--recreate` does not see a crashed survivor's last commits

Status: fixed
Found by: the tester of the membership's fixes

**How it showed.** After a backup, one more commit and a power cut that one node survived, the recreation exited 0 without that commit. With the cut 5
s later it was refused.

**Cause.** It compares the survivor's head, which after a crash leaves out durable records that nothing vouches for yet.

**Fix.** A node reports the last commit in its log beside its root, and the command compares that.

**Test.** `a_survivor_s_last_commit_before_a_crash_stops_a_recreation`. Without the fix the recreation exits 0.
`lose/recreate-misses-a-survivors-last-batch` exits 0, five times in a row.

**Cost.** A new field, `Description.last_seq`, which 0.2.0 does not send: such a survivor is still judged by its root. A last
commit that was never saved asks for `--accept-data-loss` too, since the survivor cannot tell.
