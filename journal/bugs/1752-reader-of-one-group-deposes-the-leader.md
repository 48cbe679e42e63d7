# 1752. A certificate that could only read one group deposed a partition's leader

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** It told a follower three times a second that it could not reach the leader. A quiet partition had four elections in 20 s, and another tenant's identity was superseded.

**Cause.** `Locate` passed for a call that changes nothing, but every caller's complaint was passed on.

**Fix.** Only a caller who may write every group is heard. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** `only_a_caller_who_may_write_every_group_is_heard_against_a_leader`, and secure/reader-of-one-group-deposes-the-leader.

**Cost.** If a leader's peers reach it, and all the callers that cannot are readers or limited to groups, it keeps its place. A gateway or any backend is heard.

**A second reader** found that the fix closes the hole, and that its cost breaks the manual's promise of a handover. That is bug 1891.
