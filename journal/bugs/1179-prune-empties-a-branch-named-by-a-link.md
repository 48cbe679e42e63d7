# 1179. Prune empties a branch named by a link

Status: fixed
Found by: the tester of the record

**How it showed.** The copy that had forked backed up to its branch through a symbolic link. A prune of the outer place then removed all its backups.

**Cause.** Three fixes (1089, 1104 and 1139) went by how the destination was spelled. 1104's entry admitted this case.

**Fix.** Every backup to a folder claims it. A bucket's name cannot hide a branch.

**Test.** `lose/prune-empties-a-branch-named-by-a-link`.

**Cost.** One listing in each backup to a folder, and one empty file there.

**Wrong guesses.** To claim every bucket too broke three tests that count requests.
