# 1720. After a recovery, a mirror said `caught_up` while its copy was empty

Status: fixed
Found by: the tester of the clients

**How it showed.** A mirror's partition was forced to recover. The batch that emptied the copy had `caught_up`, and so had all 19 of the new snapshot.

**Cause.** A feed never lowered the flag.

**Fix.** It falls once any position is lost, and rises again when all have a place and have reached their goals. Over HTTP the cursor's line has the flag too, where nothing marked a snapshot's end.

**Test.** Each storm of `groups-sim` asserts that no batch with a reset has caught up. Also wrong/mirror-says-caught-up-with-an-empty-copy.

**Cost.** None.
