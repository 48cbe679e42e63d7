# 444. `--recreate` named a crashed survivor at too low a `seq`, and gave advice that failed

Status: fixed
Found by: the tester of the latest fixes

**How it showed.** A survivor with 70 saved commits and a backup with 50 were both said to be at 50. The advice of 431's fix, to
make the survivor the seed, was refused for a replica.

**Cause.** The message gave the last root that is known to have been returned. And a replica's store is no seed.

**Fix.** It gives the last commit in the log, and advises `backup --durable` and `restore`.

**Test.** `a_crashed_replica_with_no_seat_is_named_at_its_last_commit_and_can_be_gone_on_from`, which also follows that advice.
Without the fix it gets the lower `seq`. The tester's script exits 0.

**Cost.** None.
