# 1111. `restore --at` gave a commit that was saved up to a second later

Status: fixed
Found by: the review of stated limits, as the rest of 138

**How it showed.** In a simulation, a commit's sync took 0.8 s. A restore to 0.1 s into that wait had the commit, against P82.

**Cause.** A root is found by when its batch was made, and an image lists only waits of over a second.

**Fix.** Once the root is found, the stamps in the backup's history are read. A commit is left out if it was made in the second before the time, and stamped only after it.
A leader stamps before it sends the receipt. No older commit is left out, so the bound on how early a root is stays. `--in-flight keep` is unchanged.

**What was weighed.** To aim a second earlier would make a root up to two seconds early. To list every wait would take an entry in the manifest for each batch.

**Test.** `moments::a_commit_that_was_saved_just_after_a_time_is_not_restored_to_it`.

**Cost.** Finding a time reads up to about three runs of history, of 8 MiB each, and fails if one is damaged. No format changed.

**What is left.** The ends of a backup: [1112](1112-restore-at-keeps-a-backups-last-commit.md).
