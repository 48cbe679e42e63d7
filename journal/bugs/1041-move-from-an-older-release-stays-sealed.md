# 1041. Move from an older release stays sealed

Status: open
Found by: the tester of the fixes of leases

**Promise.** operations.md, Upgrade: "Partitions on either release work side by side". The recipe does not stop moves or the balancer.
**Trigger.** A move is under way in a pool of 0.4.0, and its target is upgraded first. By reading, any move that the balancer begins from an old partition to an upgraded one does the same.
**Seen.** 45 s later the range is still `sealed` and `incoming`, and the group takes no read or commit. 2 of 2. The control (target restarts on 0.4.0) holds.
**Cause (read).** New with 927 (79cad225): `Mover::take` calls `pass_counts` after the seal. 0.4.0 does not know `Ask::HighestCount`, and that failure is retried without end.

Expected to fail: stuck/move-from-an-older-release-stays-sealed
