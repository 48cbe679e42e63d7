# 1880. A leader that could get no lease could not be forced on

Status: fixed
Found by: `once_two_sides_meet_no_read_lacks_a_commit_that_no_recovery_gave_up`, at seed 24, once [a pause ended a lease](../replication/pauses.md)

**How it showed.** A member and the catalogue were away. The others elected a leader, which served nothing, and every node answered a forced recovery with "nothing to force".

**Cause.** Any leader barred a recovery, unless it was on an old disk. Before that change the same state came 70 s later, which the test never waited for.

**Fix.** A leader that does not serve, and has no lease, takes a recovery that says the others are off.

**Test.** `a_leader_that_can_get_no_lease_can_be_forced_on`. The first test is unchanged but for its message, and passes with 240 seeds.

**Cost.** None.
