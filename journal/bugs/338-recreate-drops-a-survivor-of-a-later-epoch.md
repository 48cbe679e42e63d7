# 338. `--recreate` dropped a survivor's commits if the seed was of an earlier epoch

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** A partition was rolled back from seq 100 to 50, and saved 20 commits. A recreation from the old backup exited 0
beside a survivor that had them.

**Cause.** It compared `seq`s across epochs.

**Fix.** At the seed's `seq` a survivor must have its root. Below it, the survivor must be of no later generation, and must not
have been through a forced recovery.

**Test.** `a_survivor_of_a_later_epoch_stops_a_recreation_from_a_higher_seq`, after a recreation and after a forced recovery.
Without the fix the first exits 0. The tester's script exits 0.

**Cost.** New fields, `Seed.generation` and `Description.epoch`. A restored store does not know its old epoch, so a survivor that
only lags asks for `--accept-data-loss` too if its partition was ever forced to recover.
