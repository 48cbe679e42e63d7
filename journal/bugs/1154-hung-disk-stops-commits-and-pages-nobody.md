# 1154. Hung disk stops commits and pages nobody

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** With a lone node's writes hung, or those of two copies of three, every commit timed out and no page was even pending.

**Cause.** `shardroot_leader` came from the role alone, and a commit that hangs is in no counter.

**Fix.** The gauge is 0 while the node has stalled, its disk hangs, or its commits are barred (1155). So `ShardrootNoLeader` fires.

**Test.** `promise/hung-disk-stops-commits-and-pages-nobody`, also with `three`.

**Cost.** A leader whose reads alone hang for 20 s now pages too.
