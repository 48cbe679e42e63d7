# 321. One bad sector under `runs` had a node fetch images for ever

Status: fixed
Found by: the tester of the core

**How it showed.** A grown node that could not read that file took 25 images in 25 s. On a lone node every dump failed.

**Cause.** Every observer read the file that the fix of bug 34 added, and passed its error on as damage. An image does not replace it.

**Fix.** A replica's observers do not read it. A lone store's need it only after a restart that history does not bridge, and are stale until it can be read.
Damage to the small files at the top of the directory no longer asks for an image.

**Test.** `unreadable::an_observer_needs_the_list_of_runs_only_to_rule_out_a_swap` in the simulator's `store` suite fails without the fix.
`stuck/unreadable-runs-file-repairs-for-ever` holds.

**What failed.** Taking the list for empty was not built: an error that passes would hide a swap.

**Cost.** A `runs` or `purged` that stays unreadable is not replaced. Backups of that directory fail on the second until it is removed.

**Since format 3** nothing reads `runs`, and the test above went with it: see [lines](../storage/lines.md).
