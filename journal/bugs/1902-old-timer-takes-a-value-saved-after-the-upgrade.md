# 1902. A timer of 0.6.0 took a value that was saved after the upgrade

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** Two seconds after the level rose, a status was deleted and a lasting one was saved. That was gone at the old deadline. Its range had 400,000 other timers.

**Cause.** Until the leader had reached an old timer, its key had no mark, so the delete ended nothing. The timer was then adopted for the key's new life.

**Fix.** At level 6, in a copy that is not indexed, a put of an absent key also stores a *birth* with its `seq`, if the group has any timer. A timer from before that is dropped by whichever meets it first: the indexer, the timekeeper, or the expiry of its commit's other keys. A birth is one of its group's own keys, so a move carries it.

Three other ways fell on paper. A record at each delete would miss range deletes and rules. To go by the key's version would take an edited key's timer away. To hold up puts until the copy is indexed would stop a range for as long as that takes.

**Test.** `a_timer_of_the_last_release_spares_a_key_that_is_put_anew_before_it_is_adopted`, and lose/old-timer-takes-a-value-saved-after-the-upgrade.

**Cost.** While the clock runs, a commit with a put looks up one more cached key. That was not timed. A birth has hashes for its lane and key, and stays until its group is erased. Appends get none.
