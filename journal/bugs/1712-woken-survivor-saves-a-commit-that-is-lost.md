# 1712. A woken survivor confirmed a commit that was lost

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A sole survivor was suspended. A second recovery named it with `--off`, and replaced it. It woke within its lease, reached only a client, and confirmed a commit.

**Cause.** `--off` skips the wait for leases. It was true while the machine slept, but the lease outlived the sleep.

**Fix.** A node that finds that it was paused for over a second gives its lease up. [The decision](../replication/pauses.md) has the details. That covers two voters that wake together too, but not [all who could renew it](1894-woken-nodes-that-were-named-off-save-a-commit-that-is-lost.md).
A node that is only cut off, a cluster with no catalogue, and a recreation stay as they were: nothing there can tell.

**Test.** `a_survivor_that_was_paused_and_called_off_saves_nothing_as_it_wakes`, and `two_voters_that_wake_together_give_each_other_no_lease_but_one_that_ran_does`.

**Cost.** If a member and the catalogue are both away, a pause of all the other nodes stops the partition at once, where it had up to 70 s left.
