# 1954. `load --overwrite` leaves an equal value with another life's timer, in a second cluster or after a restore

Status: fixed
Found by: a tester of the fixes

**How it showed.** A group is copied to a new cluster in two passes. Between them a status with 8 s left is deleted, and set again with the same text for an hour. After the second load it is gone in 8 s. With `restored`, one cluster goes back to a backup and gets its own later dump.

**Cause.** The fix of 1938 took any timer that was set by the dump's `seq` for the dumped one. That holds only within one history.

**Fix.** The special case is deleted. `--overwrite` ends the life of every key that it puts, so each has the dump's timer or none. The timer's `seq`, which nothing else read, has left the protocol.

To print each timer's `seq` and ask for equality was weighed. Two histories can still have one `seq`, and the mistake then deletes a key early. Without the case, the worst is a key that goes late.

**Test.** `an_overwritten_equal_value_gets_the_dumps_timer`, and `lose/loaded-equal-value-keeps-another-lifes-timer-in-another-history`, also with `restored`. The script races a short timer, so CI has only the first.

**Cost.** A live timed key that is overwritten from an older dump goes later, by the time between the dump and its first load, as it does after `erase` and `load`. A rerun postpones nothing (1858). Until the upgrade has ended no delete ends a timer, so the earlier deadline counts, and each run adds a timer.
