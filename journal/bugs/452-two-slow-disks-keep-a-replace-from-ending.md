# 452. `replace` does not end beside two slow disks

Status: fixed
Found by: the tester of the last fixes
Last fix tried by: the tester of replication's fixes, who reran its script

**How it showed.** On a quiet partition the staying follower's syncs took 3.5 s, and the new node's 4.2 s. `replace` timed out, and the leader wrote one trial entry after another.
The fix for 448 caused it. On a loaded machine the script showed it in two runs of four.

**Cause.** When the staying voter has passed the trial, the new node is still writing that same entry. No change is due then, so the trial is dropped, and the next goes the same way.

**Fix.** A trial has not ended while a learner that answers is still writing its entry. One that goes silent, or is stuck for 10 s, no longer keeps it.

**Test.** `progress::and_however_slow_the_new_node_is_too`: without the fix the swap had not come after 60 s. The reproduction held 6 times of 6.

**What failed.** The test at first passed without the fix, since the new node had written the trial entry before it was slowed. To drop a trial some seconds
after it has passed was not built: the story of 448 needs it gone within 2 s, and this one needs it for longer.

**Cost.** The staying voter's trial write can be as old as the new node's one sync when the demotion begins.
