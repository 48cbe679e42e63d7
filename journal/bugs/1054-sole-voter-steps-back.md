# 1054. A sole voter steps back when its log's end is lost

Status: fixed
Found by: a reading of what the fix of 909 had left

**How it showed.** The only survivor of a forced recovery saved 20 commits and was killed. With its commit log's old contents put back, it led from seq 1, and read a saved key as absent.

**Cause.** Only a lone store wrote marks.

**Fix.** A replica writes them too while it is the only voter. Their checksum has the epoch of the log's end, since no checkpoint may have a recovery's yet. A later leader that replaces marked entries takes their marks back first.

**Test.** `sole_voters::the_loss_of_its_last_record_is_an_error_and_no_step_back`, and `lose/sole-voter-steps-back`.

**Cost.** As 909, while a lone node grows or a survivor has `--one-copy`. `salvage` takes no replica, so such a node needs a backup, as after any other damage to its commit log.
