# 1980. A group's restore drops a lasting value, for a timer of 0.6.0 that had ended

Status: fixed
Found by: the tester of the operator's tools

**Trigger.** After the level has risen, and before the leader has adopted a range's old timers, a timed key is deleted and a lasting value is put. The live value stays (the fix of 1902). But every dump of a root in that time lists the ended timer. The recipe's `dump --from --at` counts it on to `0ms`, and `load` leaves the value out, after `erase`. All exit 0. Adoption ran at about 17,000 timers a second here, and stands still on a full disk. Such roots stay in the backups for a week.

**Cause.** `Timer::of` and the dumps ignore births (`index::birth`), which the indexer and the timekeeper heed. The journal of 1902 mentions that a dump "may still list such an ended timer". No known issue or page has it.

**0.6.0:** the timer took the live value there too (1703). The control waits for the adoption.

**Fix.** Dumps at a node, of a directory and of a backup leave out a timer that is older than its key's birth.

**Test.** `a_timer_of_the_last_release_spares_a_key_that_is_put_anew_before_it_is_adopted`. The script holds.

**Cost.** A dump looks up one cached key for each timer, and a second until the copy is indexed.
