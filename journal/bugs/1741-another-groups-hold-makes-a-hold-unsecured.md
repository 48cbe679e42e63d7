# 1741. Another group's hold made a hold show as unsecured

Status: fixed
Found by: the tester of timers and holds

**How it showed.** After a second hold in its range, `list` said `"secured":false` of one that a backup had.

**Cause.** It compared the deed's version with what is secured, and each change of a hold renews that.

**Fix.** It compares the later of the hold's own `seq` and its copy's take.

**Left.** The linger of a range's old copy still goes by the deed's version, so a change of a hold begins it anew. That version also stands for a reconcile's verdict, which must be backed up before the loser is dropped. It only keeps a copy longer.

**Test.** `a_secured_hold_stays_so_when_its_range_gets_a_new_tenure` in `crates/cli/tests/cli/fleet/backups/legal.rs`. The script now puts a key in each group first, for bug 1811.

**Cost.** One more read for each held group that is listed.
