# 1460. After a `load`, a deleted message's timer deleted a new message

Status: fixed
Found by: a tester of timers, before their release

**How it showed.** A disappearing message was deleted by hand, and its group was dumped and loaded into a pool with a lower `seq`. An `append` there got that number, and the old timer deleted it, in 2 runs of 2.

**Cause.** A dump has the timer of a deleted key, but a loaded store may use deleted keys' numbers again.

**Fix.** `load` puts and deletes such a key in the commit that sets its timer, which uses the number up. If the group has a key of that name already, it asks for `--overwrite`.

**Test.** `test_the_loaded_timer_of_a_deleted_key_is_on_no_other_message`.

**Cost.** Two operations for each such timer, which feeds show.
