# 967. Failed dump prints no error line

Status: fixed
Found by: the tester of upgrades

**How it showed.** In `(dump A; dump B) | load`, B was down. Its dump printed nothing, and the load exited with 0.

**Cause.** Each path of `dump` printed the error line itself, and those that failed before the first line did not.

**Fix.** One place prints it, around the whole command.

**Test.** `a_dump_that_fails_before_its_first_line_stops_the_load_behind_it`.

**Cost.** None. A dump that is killed, or whose arguments do not parse, still prints nothing.
