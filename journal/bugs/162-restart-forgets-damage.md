# 162. A restart cleared unrepaired damage from the status and the alert

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** After a restart `cluster status --check` passed, while a scan of the damaged shard still failed.

**Cause.** Known damage was only in memory.

**Fix.** The first damaged file of each shard is noted in `suspects`. An open checks those files again in the background, reports what is still
damaged, and removes the list once nothing is.

**Test.** `damage::a_restart_forgets_damage_only_once_the_file_is_whole_again` fails without the fix. `promise/restart-forgets-damage` holds.

**Cost.** Not measured. Bug 469 closed two gaps that this left.
