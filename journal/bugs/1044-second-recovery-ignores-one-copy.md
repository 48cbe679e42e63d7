# 1044. Second recovery ignores one copy

Status: open
Found by: the tester of the fixes of leases

**Promise.** failures.md: "run it again with `--off`", and "With `--one-copy` it commits at once too".
**Seen.** The rerun with `--off --one-copy` exits 0, and commits stay refused. Once a recovery has ended, a rerun with `--one-copy` says "needs no recovery". So an operator who left it out, and has no second machine, cannot get commits back.
**Cause (read).** `Replica::force` returns early during the wait, and drops `guards.awaits_copy`. Only a second voter clears it.

Expected to fail: promise/second-recovery-ignores-one-copy
