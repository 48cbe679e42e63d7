# 1089. A prune deletes every backup of another store that has taken a settled `fork-1` over

Status: fixed
Found by: the tester of restores and recoveries

**How it showed.** A store was restored from a settled `fork-1`, and backed up there. A prune of the place around it removed all of its backups.

**Cause.** Nothing recorded that a branch had become a destination.

**Fix.** A backup that is given a branch by name first notes that, and prunes pass such a branch by.

**Test.** Script in CI: lose/prune-empties-a-branch-that-is-in-use

**Cost.** One listing, only for a destination whose name ends in `fork-N`.
