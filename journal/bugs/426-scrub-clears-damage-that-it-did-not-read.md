# 426. The scrub took damage off the list that it had not looked at

Status: fixed
Found by: the tester of the core, as a lead

**How it showed.** From reading. The scrub reads a shard as of a checkpoint that may be seconds old. If that was whole, `status` stopped naming damage that a reader had found in a newer file.

**Cause.** It cleared the whole shard.

**Fix.** It clears the files that it read, and those that are gone.

**Test.** `unreadable::a_scrub_clears_only_the_damage_of_files_that_it_read_or_that_are_gone` in the simulator's `store` suite fails if the whole shard is cleared.

**Cost.** `Store::report_whole` takes those files.
