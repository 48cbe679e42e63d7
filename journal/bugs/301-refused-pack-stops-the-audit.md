# 301. One unreadable pack stopped the reading back of all others

Status: fixed
Found by: the tester of the backups' later fixes, from reading

**How it showed.** In a test, a pack that could be neither read nor called missing ended its share with an error, and a damaged
pack beside it was not named. A schedule tries such a share again for ever.

**Cause.** Only a missing pack and a bad sector counted as damage.

**Fix.** A pack that is refused for good counts too, so the next backup copies its data again: see 352.

**Test.** `a_pack_that_is_refused_does_not_keep_the_others_from_being_read_back`. Without the fix it gets the error.

**Cost.** An archived pack is copied again. Any other error still has its share tried again.
