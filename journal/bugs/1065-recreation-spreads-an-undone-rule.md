# 1065. A recreation brings back a pool-wide rule that a restore undid, and healthy partitions delete by it

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A restore undid a pool-wide rule. One partition was recreated from a backup of before that restore, and the next `retention set` spread the rule to all, which deleted by it.

**Cause.** The highest edition won, even in a record from before its partition's recovery. And a partition with no rules had no record to set against it.

**Fix.** A record of its store's present epoch outranks any other. A partition that inherits no rules writes that down.

**Test.** Script in CI: lose/recreation-spreads-an-undone-rule

**Cost.** One commit in each partition that is added, restored or recovered, in a pool with no rules.

**What is left.** The recreated partition's own groups are those of the backup that the operator restored, undone or not.
