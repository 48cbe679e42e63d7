# 1720. After a recovery, a mirror said `caught_up` while its copy was empty

Status: fixed
Found by: the tester of the clients

**How it showed.** A mirror's partition was forced to recover. The batch that emptied the copy had `caught_up`, and so had all 19 of the new snapshot.

**Cause.** A feed never lowered the flag.

**Fix.** It falls once any position is lost, and rises again when all have a place and have reached their goals. Over HTTP the cursor's line has the flag too, where nothing marked a snapshot's end.

**Test.** `a_feed_has_not_caught_up_from_a_reset_until_its_snapshot_is_whole_again`, and wrong/mirror-says-caught-up-with-an-empty-copy. An assertion in the storms of `groups-sim` was tried first, and passed without the fix too.

**Cost.** None.
