# 1111. `restore --at` gave a commit that was saved up to a second later

Status: open
Found by: the review of stated limits, as the rest of 138

**How it showed.** In a simulation, a commit's sync took 0.8 s. A restore to 0.1 s into that wait had the commit, against P82.

**Cause.** A root is found by when its batch was made, and an image lists only waits of over a second.

**Tried and taken back.** A commit was left out if its stamp in history came after the time. But a stamp is only an upper bound, and after a crash it dates from the restart. Ten of ten restores then lacked a commit whose receipt had come before their time, which is worse.

**Also weighed.** To aim a second earlier would make a root up to two seconds early. To list every wait would take an entry in the manifest for each batch.

Expected to fail: crates/backup/tests/backup/moments.rs::a_commit_that_was_saved_just_after_a_time_is_not_restored_to_it
