# 965. A crash forgets damage that `status` has shown

Status: fixed
Found by: the tester of stated limits

**How it showed.** A node with slow writes showed a damaged table, and was killed. After its restart it showed nothing.

**Cause.** A later job wrote the list of suspects. A write of it that failed was also never tried again.

**Fix.** `status` waits until the list is durable, off the network threads. It shows the damage anyway if that fails or takes 3 s, and a crash can then still forget it.
A read that may wait for the disk writes the list itself. A write that fails is tried again each second.

**Test.** The two `damage::a_restart_forgets_damage…` tests, `damage::a_note_of_damage_that_fails_holds_nobody_up_and_is_tried_again`, and `promise/crash-forgets-damage`.

**Cost.** Up to 3 s for `status` just after a find, and two syncs for the read that made it. Not measured.
