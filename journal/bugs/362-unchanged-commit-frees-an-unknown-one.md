# 362. A later Python commit that changed nothing freed an `Unknown` one

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** The stand-in was ordered between two batches of another writer, and the leader was killed. Finding out then applied the unknown put
over a later value.

**Cause.** The client takes a higher `seq` as proof that a record lists the stand-in. The first fix of 311 listed it only once its answer was due.

**Fix.** The first record that is ordered behind a stand-in lists it.

**Test.** `unchanged::a_stand_in_lasts_from_the_first_change_that_is_ordered_behind_it` failed without the fix.
`lose/unchanged-commit-frees-an-unknown-one` exits 0.

**Cost.** None known. Python's other empty commits are no longer listed.
