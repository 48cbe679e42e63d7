# 1754. `compact --group` hid that a hold kept the deleted values

Status: fixed
Found by: the tester of timers and holds

**How it showed.** It exited with 0 and named only `history`. After that had passed, `dump --preserved` still gave the value.

**Cause.** Only a purge asked for holds.

**Fix.** A group's compaction ends by asking for its holds. If they have preserved anything, it names them and fails, since waiting will not help. A compaction of a partition, a shard or a directory lists `legal_hold`. A group's compaction and `erase` now send their positions, as a purge does, so they name no other group's hold or move.

**Test.** `users_and_feeds_notice_no_hold_and_no_value_is_lost_until_the_last_is_removed` and `letters_and_loads_preserve` in `crates/cli/tests/cli/groups/legal.rs`.

**Cost.** A job that compacts a held group now fails.
