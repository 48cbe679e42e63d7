# 371. A rerun of `cluster restore` was stuck if the founder was lost just as its peers had their copies

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Every rerun exited 1 with "holds a store: create the partition there, or empty its directory". Nothing was
lost.

**Cause.** Both peers have the image, and neither has the entry with the members. The fix for 266 has one of them create the
partition, and a replica refused that while another blank peer had a log.

**Fix.** It accepts a blank peer of its own store and epoch whose log ends where its own does. A directory that was copied by hand
never gets that far, since no peer can seat it.

**Test.** `a_partition_is_created_on_two_copies_that_a_lost_founder_had_made`, in the simulator, which gets that refusal without
the fix. `stuck/restore-rerun-sticks-after-the-copies` exits 0.

A run of random interruptions then showed a second way, once in 26 rounds. A rerun within a second of the founder's loss was told
that the partition exists, since the peer had just heard from that founder, and waited for it in vain. The next rerun ended. The
command now asks again until some node names the members. A script that aimed at that order missed it. In `python/tests/test_commands.py` a proxy gives the same answer to `cluster init`, which shares
that code. The test failed with this part taken out.

**Cost.** None.
