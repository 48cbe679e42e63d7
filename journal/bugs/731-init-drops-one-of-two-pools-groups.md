# 731. `init` drops the groups of one of two pools

Status: fixed
Found by: a tester who did not write the code

**How it shows.** Partition 0 of one pool and partition 1 of another seed a cluster, with no override. The second's groups read as empty.

**Cause.** The fix of 729 looks for seeds of another cluster only under `--renumber`, which these do not need.

**Fix.** Pooled seeds of two clusters need `--accept-data-loss`.

**Test.** `lose/init-drops-one-of-two-pools-groups`
