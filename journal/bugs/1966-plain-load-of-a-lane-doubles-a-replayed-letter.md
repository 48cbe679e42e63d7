# 1966. After a restore and a plain load of one lane, a replayed letter applies twice

Status: open
Found by: the tester of the last fixes to `load`

**How it shows.** Both groups are restored. The receiver's later dump of the letter's lane is loaded with no `--overwrite`. After the replay it has the message twice.

**Cause.** 1953's fix caused it: `load` brings back no stub for a partial dump. The fix stays, since the loss that it ended is worse.

**Fix.** None was tried. See [1965](1965-plain-load-drops-a-replayed-letter-that-deletes.md).

**Test.** `wrong/plain-load-of-a-lane-doubles-a-replayed-letter`, which is expected to fail.
