# 1736. A restore brought back a message that had disappeared

Status: fixed
Found by: the tester of the stated limits

**How it showed.** After `cluster restore --at`, or the recipe for one group, a message was read 5 s after its deadline, though its delete had been backed up.

**Cause.** The clock went on from the restored root. And `load` gave a key with no time left another second.

**Fix.** A restore and `dump --from` take the latest clock that a later backup has. One of a later epoch counts for no more than the dates between the two allow, since that epoch may come from another. So a date only ever lowers it. `load` leaves out a key with no time left.

**Test.** `an_earlier_root_gets_the_latest_clock_that_any_backup_has`, and wrong/restore-brings-back-a-message-that-has-disappeared, with and without `group`.

**Cost.** A restore reads one or two more descriptions. `--at` no longer saves a key from a timer that was set by mistake, though `dump --from` still shows its value. The time since the newest backup is lost, as no clock can show it.
