# 1906. A flood of timers takes three times as long as in 0.6.0

Status: fixed
Found by: the fixer of the timers

**How it showed.** 300,000 timers of one group were gone after 9.5 and 10.0 s, against 3.6 and 2.9 under 0.6.0. The group's other keys are served meanwhile, which they were not.

**Cause.** An expiry that deletes its keys' marks was meant to be left alone by the order stage. But the test for that looked at the request's operations after resolving had taken them.
So the stage read each key's mark and the key itself, mostly cold, and deleted each mark a second time. A profile with call stacks showed it at once, where the flat one had not.

**Fix.** The test looks at the operations that will be logged. The search for a spent hint now reads four timers before it reads 256.

**Test.** `the_store_adds_nothing_to_a_timekeepers_commit_but_the_end_of_its_hint` counts the operations, so it does not depend on how the last release was built (fault 1969). The script took 4.1 s against 3.1 under 0.6.0, with a build that has no LTO. Before, the same flood took 10.9 s.

**Cost.** None. A flood still takes about a third longer than in 0.6.0, and twice the CPU, since it deletes three keys for two.
