# 337. `--recreate` started a restored partition empty, if it had only been planned

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** As 276, but a spare took the place of the machine with the seed.

**Cause.** A plan for other machines was made afresh, without the `seq` that the first had noted.

**Fix.** It takes that over.

**Test.** `a_plan_that_is_moved_to_other_machines_still_needs_its_store`. Without the fix the command exits 0. The tester's script
exits 0.

**Cost.** None.
