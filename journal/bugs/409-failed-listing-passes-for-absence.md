# 409. A listing or a `stat` that failed was taken for "not there"

Status: fixed
Found by: a reading of every place that handles a failed read

**How it showed.** In tests, with an error in place of the answer. A store was made beside an unfinished restore. A directory with a store of its own passed for blank, and so could be seated.
A schedule made its folder again under a volume that was not mounted. `status` dropped the damage of the commit log, and a restart forgot what `suspects` listed.

**Cause.** Each asked only whether the call had worked.

**Fix.** Only "not found" means that. Any other error fails the step, which is tried again, and an unreadable `suspects` is read again each minute.

The other places were left as they are. They are hints, or fall to the safe side: a segment whose start cannot be read is kept, a pin is taken to need everything, and
observers say stale while `runs` is unreadable. Two give up a little. A lone store's backup names no partition while `label` is unreadable, and warns, as in 334. An open that could not read its last record took the feed's last date from the manifest (bug 470).

**Test.** These fail without the fix: `unreadable::no_store_is_made_beside_a_restore_that_cannot_be_listed`, `damage_is_found_again_once_the_list_of_suspects_can_be_read` and
`wrong_bytes_are_named_before_a_read_error_and_while_the_disk_fails` in the simulator's `store` suite, and in `crates/server`
`a_directory_that_cannot_be_listed_is_not_taken_for_blank` and `a_place_is_not_made_again_while_the_disk_cannot_say_that_it_was_seen`.

**Cost.** None.
