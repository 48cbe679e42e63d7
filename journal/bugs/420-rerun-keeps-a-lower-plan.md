# 420. A partition could start from less than an interrupted rerun had planned

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, `init` failed with a seed at seq 1, and again with one at seq 2. A third run took seq 1, and exited
0.

**Cause.** Plans tie when maps merge, so the first run's `seq` stayed. The second run had not handed its plan to any node either.

**Fix.** Of two copies of one plan, the higher `seq` wins. A rerun hands a changed plan out before it creates anything.

**Test.** `a_rerun_that_plans_from_more_raises_what_the_next_must_have`. Without the fix the third run exits 0.

**Cost.** One more call to each node in such a rerun.
