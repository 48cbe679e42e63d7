# 1967. `load --overwrite` postpones a live key's timer

Status: fixed
Found by: the tester of the last fixes to `load`

**How it showed.** An untouched message with a timer of 8 s was readable for 13 s, after a load of a dump that was 5 s old.

**Cause.** 1954's fix caused it: an equal value now always gets the dump's timer, which counts from the first load. The fix stays, since an early delete is worse than a late one.

**Fix.** A timer's line in a dump has its id: a hash of its group, its deadline in microseconds, its commit's `seq` and its place there. A key that still has that very timer is only put, also if it was edited since. A move keeps the id, and two histories share it only for one timer, which a `seq` alone could not show (1954).
The load reads the timers once, so it trusts that only for a key whose version is no later.

**What stays.** A dump of release 0.6.0 has no ids, so each key gets the dump's timer. So does a key that is edited while the load runs.

**Test.** `an_overwritten_key_keeps_the_very_timer_that_was_dumped_with_it`, which has the assertion that 1938's test lost. `wrong/overwrite-postpones-a-live-timer` holds, and times a load, so CI leaves it out.

**Cost.** 27 bytes in a timer's line, and a field in `Timer`.
