# 145. A second `force-recover` seated a diverged node

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** The leader never served, said that leadership was changing hands, and refused another recovery.

**Cause.** Every member that answered became a voter, also one that can never take an entry.

**Fix.** A member with a commit that the log lacks is no survivor. A leader that cannot commit its first entry says whom it waits for.

**Test.** `old_logs::nor_does_it_count_on_that_node`: without the fix the recovery timed out. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
