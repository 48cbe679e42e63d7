# 1483. A group's `load` gave its dump's age to a key that a client had just written

Status: fixed
Found by: the second reader of the changed tests, by reading

**How it would show.** A client writes a key again with the same value, which renews it. A load of an older dump then puts it with the dump's age, and a rule deletes it early.

**Fix.** An equal key gets the lower of its age and the dump's, in a commit of its own if need be. The ages come from one dump of the group, which is taken only when an equal key is found. A commit with an age is conditional even under `--overwrite`, and a conflict halves it.

**Test.** `test_a_load_gives_no_older_age_to_a_key_that_was_written_again`, and `test_a_load_that_is_run_again_keeps_the_lower_age_of_each_key`.

**The first fix** gave no age to a commit that found an equal key, so a rerun made every key count as new. It also dropped the ages after any *invalid* answer, and now only after one that names the upgrade.
