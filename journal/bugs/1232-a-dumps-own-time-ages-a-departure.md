# 1232. The time that a dump takes ages a departure past `--within` (a gap in 1131)

Status: fixed
Found by: the tester of the fixes from 1147 on, by reading

**How it showed.** Groups had left a directory within the time that `--within` gave. Its dump was paused before it read, and then exited 0.

**Cause.** The flag counts back from the command's start. The age was taken later, after waits of up to 3 s.

**Fix.** The time since the start is taken off the age. `0s` still says that the dump stands alone.

**Test.** `the_time_that_a_dump_takes_does_not_age_a_departure`.

**Cost.** None seen.
