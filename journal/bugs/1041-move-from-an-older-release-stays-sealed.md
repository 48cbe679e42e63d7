# 1041. Move from an older release stays sealed

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** The target of a move in a pool of 0.4.0 was upgraded first. 45 s later the range was still `sealed`, and its group took no request.

**Cause.** Since bug 927's fix, a mover asks its source for `HighestCount` after the seal. 0.4.0 cannot decode that, which passed for an outage and was retried without end.

**Fix.** That failure is a refusal, so the move is cancelled and names the partition to upgrade. A mover also asks before it copies. To go on without the count was weighed, but an append could then use a number again.

**Test.** `stuck/move-from-an-older-release-stays-sealed`, which needs 0.4.0's program.

**Cost.** Nothing moves from a partition on 0.4.0 to an upgraded one. Each move makes one more call.

**Since 0.6.0** no node or client works beside a node from before 0.5.0, so the script is gone.
