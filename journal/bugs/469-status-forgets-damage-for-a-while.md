# 469. The status was clean while a restart checked known damage again, and after a power loss

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who ran it in part

**How it showed.** In the simulator. A power loss after a find took the file `suspects`. After any restart, `Store::damage` was empty until the check had ended.

**Cause.** The fix of bug 162 did not sync the note, and reported a suspect only once it had failed again.

**Fix.** The next tick, within 0.1 s, has the note synced. A suspect counts as damaged from the open until its check has passed, and a check that fails is tried again each minute. A power loss before the sync
is as one before the find: the next read or scrub finds the damage.

**Test.** `damage::damage_outlasts_a_power_loss_and_is_listed_from_the_start_of_the_next_run` fails without the fix. `unreadable::a_log_whose_end_cannot_be_read_after_a_crash_stops_no_other_shard`
asked for a clean status before the check had run, and now asks after it.

**Cost.** Two syncs for each find. A file that was mended while the node was down is reported until it has been read.
