# 253. `force-recover` points to a node that refuses

Status: open
Found by: the tester of the membership's fixes

**How it showed.** A member was down, and a replacement was half way through its replay when the other two were lost. Through the member the command
said to run it on the replacement, which refused.

**Cause.** Since the fix of 96, every node that answers is weighed, but one whose log does not yet name it cannot be forced.

**What failed.** Only the refusal's text changed, to name the way round. Left to try: let such a node be forced, with its own seat added.

Known issue: `force-recover` cannot go on from a replacement that has not finished its replay, and refuses on a member that has less. Stop the replacement to force the member, which gives up what only the replacement has.

Expected to fail: stuck/recovery-points-to-a-node-that-refuses (race)
