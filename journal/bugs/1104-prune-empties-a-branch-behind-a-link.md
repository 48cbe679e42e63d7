# 1104. A prune deletes all of another store's backups, if that reaches `fork-1` by a link (1089 by another way)

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As [1089](1089-prune-empties-a-branch-that-is-in-use.md), through a symbolic link.

**Cause.** That fix went by the destination's spelling.

**Fix.** Every take-over claims its place.

**Test.** Script in CI: lose/prune-empties-a-branch-behind-a-link

**Cost.** One listing and one small write in a take-over.

**What is left.** The copy that forked needs no take-over, so it claims its branch only by a path that names it.
