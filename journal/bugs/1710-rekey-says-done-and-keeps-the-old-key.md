# 1710. `backup rekey` says "rekeyed", and leaves the backups under the old key

Status: fixed
Found by: a trial as a new user

**How it showed.** The new key was added below the old one. `rekey` exited 0, and once the old key was removed, nothing opened the backups.

**Cause.** `rekey` never asked whether the first key was a new one. A file of two keys whose first opens the place looks the same after that slip as after an interrupted run.

**Fix.** A place now records which of the operator's keys it has left: four bytes of a hash for each of the last seven, behind its own keys, where 0.6.0 passes over them. `rekey` changes nothing and fails unless some place has yet to leave a lower key, or has left them all. So a rerun passes, and a file with one key fails.

**Also weighed.** Failing whenever the first key opens every place would fail each rerun. Judging each place alone would fail for a partition that was added after the file changed.

**Test.** `every_command_takes_a_key_and_the_key_can_change`, with both slips and a rerun.

**Cost.** `rekey` with only the present key, which drew a new inner key, is refused. So is a repeat of a rekey that 0.6.0 has finished.
