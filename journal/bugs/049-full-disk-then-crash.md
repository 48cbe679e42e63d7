# 49. After a full disk, a delete and a crash, an empty store refused puts for ever

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Puts were still refused 75 s after the restart, and worked after one empty commit by hand.

**Cause.** The delete's root was not known to have been returned, so it could not be flushed. Only a receipt returns a root, and
every put was refused.

**Fix.** When a root has waited for a second, the gate takes one commit that it would refuse. If that frees no room, the gaps
double. This replaces the exception for a put after an expiry.

**Test.** `full_disk::last_room::puts_resume_when_the_delete_that_emptied_a_full_store_was_never_returned`. On the old code puts
never resumed. `stuck/full-disk-then-crash` holds.

**Cost.** A full disk may take a put now and then. None in speed.

**Replaced.** [A checkpoint now passes a root that was not returned](../commits/unreturned.md), so no commit is refused or let through on that account any more.
