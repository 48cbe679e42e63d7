# 984. Checkpoint drops the copies of a shortened log

Status: fixed
Found by: the tester of one store

**How it showed.** A log was emptied after its last append. The node checkpointed and exited with 0, and none of 50 saved keys could be read. After a kill, all could.

**Cause.** A checkpoint checked a log's length only against the parts that the helper process had copied.

**Fix.** It checks it against all carried parts, and the check for the helper is gone. A short log stops the store, as it does at an append, and the next open reads the copies.

**Test.** `a_checkpoint_keeps_the_copies_of_a_log_that_was_shortened_after_its_last_append`.

**Cost.** None. The length was already at hand.
