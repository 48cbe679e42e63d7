# 1155. Sole survivor takes no commit and nothing says so

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** After a forced recovery with no `--one-copy`, commits waited for a second copy. No alert fired, and `cluster status` showed nothing critical.

**Cause.** The fix of 1008 barred commits, and told only their callers.

**Fix.** A node's description carries the bar, `cluster status` calls it critical with its way out, and `shardroot_leader` is 0. That covers a new partition that waits for a witness too.

**Test.** `promise/sole-survivor-takes-no-commit-and-nothing-says-so`.

**Cost.** None.
