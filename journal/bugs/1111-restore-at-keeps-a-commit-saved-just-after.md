# 1111. `restore --at` gave a commit that was saved up to a second later

Status: fixed
Found by: the review of stated limits, as the rest of 138

**How it showed.** In a simulation, a commit's sync took 0.8 s. A restore to 0.1 s into that wait had the commit, against P82.

**Cause.** A root is found by when its batch was made, and an image lists only waits of over a second.

**Tried and taken back.** A commit was left out if its stamp in history came after the time. But after a crash a stamp dates from the restart. Ten of ten restores then lacked a commit whose receipt had come before their time.

**Fix.** A late stamp leaves a commit out only if the record that carries it is in the commit's own [line](../storage/lines.md), since a writer stamps a batch before it gives a receipt. After any other late stamp the time is refused, and `--in-flight` chooses.

**Also weighed.** To aim a second earlier would make a root up to two seconds early. To list every wait would take an entry in the manifest for each batch.

**Test.** `moments::a_commit_that_was_saved_just_after_a_time_is_not_restored_to_it`, and `the_stamp_of_a_quick_restart_leaves_no_commit_out`.

**Cost.** Finding a time reads a run or two of history, of 8 MiB each. A time in the second after the last commit before a crash or an election may be refused.
Batches that were in flight together can share the last one's stamp, so the root can be early by their wait, which is under a second.
