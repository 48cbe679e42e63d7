# 158. `backup check` started over whenever a prune overtook it

Status: fixed
Found by: the tester of backups

**How it showed.** A long check beside prunes printed nothing, and read the place again and again.

**Cause.** What a prune removes looks like damage, and the guard against that dropped the whole pass.

**Fix.** The next pass reads only the records and the packs that looked damaged, and leaves out backups made since the start. A
prune that sees damage beside another prune now looks again in the same way.

**Test.** `a_check_that_a_prune_overtakes_reads_no_pack_twice`, which fails without the fix.
`stuck/check-never-ends-beside-prunes` exits 0.

**Cost.** None.

The prune beside another has its own test, `a_prune_at_any_point_of_another_is_not_taken_for_damage`, which fails without the fix.
