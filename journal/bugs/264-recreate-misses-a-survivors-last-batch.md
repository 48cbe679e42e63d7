# 264. `--recreate` does not see a crashed survivor's last commits

Status: open
Found by: the tester of the membership's fixes

**How it showed.** After a backup, one more commit and a power cut that one node survived, the recreation exited 0 without that commit. With the cut 5
s later it was refused.

**Cause.** It compares the survivor's head, which after a crash leaves out durable records that nothing vouches for yet.

**What failed.** No fix was tried. Left to try: report and compare the end of the survivor's log.

Known issue: `add-partition --recreate` from a backup does not refuse if a surviving member has only a few later commits, saved in the seconds before it crashed. Those are lost. Use `force-recover` while any member survives.

Expected to fail: lose/recreate-misses-a-survivors-last-batch (race)
