# 1966. After a restore and a plain load of one lane, a replayed letter applies twice

Status: fixed
Found by: the tester of the last fixes to `load`

**How it showed.** Both groups are restored. The receiver's later dump of the letter's lane is loaded with no `--overwrite`. After the replay it has the message twice.

**Cause.** 1953's fix caused it: `load` brings back no stub for a partial dump. The fix stays, since the loss that it ended is worse.

**Fix.** That of [1956](1956-load-of-part-of-a-group-counts-all-its-letters.md). A dump says that it has whole lanes, and its load records which.

**Test.** `reloads::no_load_makes_a_replayed_letter_vanish_or_apply_twice`. Script in CI: wrong/plain-load-of-a-lane-doubles-a-replayed-letter
