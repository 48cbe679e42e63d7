# 1042. Move to a sole survivor stops a healthy group

Status: open
Found by: the tester of the fixes of leases

**Promise.** pool.md: once the target takes a range, "requests go on".
**Trigger.** `cluster move` to a partition whose forced recovery left one voter, without `--one-copy`.
**Seen.** The move exits 0. The group, which had three healthy copies, then takes no commit until the target has a second voter. 2 of 2. The source kept its sealed copy, so nothing was lost. The control holds.
**Cause (read).** 1008's bar is only in `for_commits`. A move's commits pass it, and the move is not refused.

Expected to fail: stuck/move-to-a-sole-survivor-stops-a-healthy-group
