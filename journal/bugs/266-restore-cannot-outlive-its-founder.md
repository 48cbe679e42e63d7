# 266. `cluster restore` cannot finish if the restoring node loses its disk

Status: partly fixed
Found by: the tester of the backups' later fixes

**How it showed.** The node lost its disk while its two peers copied from it. The rerun never ended.

**Cause.** That of 269. With both peers seated, the empty store found no majority.

**Fix.** That of 269: the rerun now fails at once, and names the way out.

**What failed.** Finishing by itself was not tried. The peers' seats name the lost store's epoch, so they must be given up first.

**Cost.** None.

Known issue: if the node that restores a partition loses its disk before its peers have copied it, `cluster restore` refuses to go on. Empty all three directories, and run it again.

Expected to fail: stuck/restore-cannot-outlive-its-founder (race)
