# 1726. After one group was restored, a replayed commit got 200 and was not there

Status: fixed
Found by: a trial as a new user

**How it showed.** A message was posted under a key, and its group restored to before that by `erase` and `load`. The replay got 200, with a key that did not exist.

**Cause.** A key's record outlives an erasure, as it must, and nothing told it that the group had gone back.

**Fix.** When `load` gets a group's own dump and the group is empty, it first calls `Groups.TakeBack` with the dump's `seq`. The node deletes the records of later saved commits, with their timers, and the stubs of later letters. Earlier keys and recorded conflicts stand.
The receipts of a caller's own identities stay, since nothing promises otherwise and their numbers must go on rising. The manual says to replay under new ones.

**Test.** `keyed::a_restore_of_its_group_ends_only_the_keys_of_later_saved_commits`, and the script, which covers `load`. Script in CI: wrong/replay-after-a-groups-restore-is-dropped

**Cost.** One new call. With a leader of 0.6.0, or a certificate that is limited to groups, `load` warns that the keys stand. Groups that share a position share their records, so a tenant may not end them.
