# 1906. A flood of timers takes three times as long as in 0.6.0

Status: open
Found by: the fixer of the timers

**How it showed.** 300,000 timers of one group were gone after 9.5 and 10.0 s, against 3.6 and 2.9 under 0.6.0. The group's other keys are served meanwhile, which they were not.

**Cause.** Not known. It came with [the timers' index](../groups/timer-index.md), which has the profile and one wrong guess.

**Fix.** None yet. The index stays, since it ended losses.

**Test.** `stuck/flood-of-timers-is-slower-than-in-the-last-release`, which is expected to fail. Beside an optimized 0.6.0 it took 6.5 to 7.3 s against 1.7. CI's build of 0.6.0 is barely optimized, so there it may pass.

**Cost.** None.
