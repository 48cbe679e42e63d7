# 452. `replace` does not end beside two slow disks

Status: open
Found by: the tester of the last fixes

**How it showed.** On a quiet partition the staying follower's syncs took 3.5 s, and the new node's 4.2 s. `replace` timed out, and the leader wrote one trial entry after another.
The fix for 448 caused it. On a loaded machine the script showed it in two runs of four.

**Cause.** When the staying voter has passed the trial, the new node is still writing that same entry. No change is due then, so the trial is dropped, and the next goes the same way.

**What failed.** No fix was tried: it was found after the code was frozen. That of 448 stays, since without it a partition can stop committing. Left to try: drop a trial only some
seconds after it has passed.

Known issue: `replace` of a running node may not end if the syncs of both the new node and another follower take over 3 s. Nothing is lost. Replace the slow follower first, with a sound disk.

Expected to fail: stuck/two-slow-disks-keep-a-replace-from-ending (race)
