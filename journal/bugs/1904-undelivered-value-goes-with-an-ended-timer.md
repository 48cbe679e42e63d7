# 1904. An undelivered value went with a timer that its letter had ended

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** A letter put a key with a timer, deleted it, and put a lasting value there. It could not apply, and 3 s later `undelivered/` had no trace of that value.

**Cause.** `timers::lives` gave each write the shortest timer under its name, whatever deletes lay between them.

**Fix.** It takes the operations in turn, and a delete or a range delete ends a name's life. A range that goes by version spares the letter's own values.

**Test.** `a_timer_that_a_letter_has_ended_is_not_that_of_its_later_value`, and lose/undelivered-value-goes-with-an-ended-timer.

**Cost.** None.
