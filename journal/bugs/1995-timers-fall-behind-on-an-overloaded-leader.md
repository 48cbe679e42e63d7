# 1995. Timers fall behind without end on an overloaded leader

Status: fixed
Found by: the benchmark of timers, and listed in the manual's figures

**How it showed.** At 40,000 commits/s with timers on half, reads failed in two runs of three. By hand, four `apply`s flooded a lone node on two cores, in 1,000 groups, with a timer of 2 s on every second commit. `expiry_late_seconds` rose to 17 in 20 s.

**Cause.** A slice of the timekeeper ended at most 1,024 timers, and the next began only once its commits were saved. Those wait in the same queue as the callers'. So the longer that queue, the fewer timers ended each second, while callers set as many as ever.

**Fix.** A slice may also end as many timers as were set since the last, up to 16,384, and search on for as many. A flood that nobody adds to is paced as before.
A slice that grew with the time since the last, or with all commits, was weighed. In a flood each longer slice would then earn a longer one.

**Test.** `a_slice_keeps_pace_with_the_timers_that_were_set_since_the_last`. Under the same flood of commits, timers were 0.15 to 0.6 s late, in a barely optimized build. The benchmark on three copies was not run again.

**Cost.** An overloaded leader now spends its time on the timers that it has taken, and so takes fewer commits. That was not measured. Timers are still late by about the wait in its queue.
