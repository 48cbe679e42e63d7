# 1890. A later hold did not keep what a counter was when it was set

Status: fixed
Found by: the tester of the fixes of retries and holds, before any release had it

**How it showed.** By reading. `add`s wrote a counter under one hold, and a second hold was set. The next `add` preserved nothing, so the export lacked a value that the group had at the second's `seq`.

**Cause.** The fix of bug 1705 asked only whether `add`s had written the value under any hold.

**Fix.** They must have written it in the present tenure, which each hold begins.

**Test.** `a_later_hold_keeps_what_a_counter_was_when_it_was_set` in `testing/groups-sim/tests/storms/legal.rs`.

**Cost.** Each counter that is in use preserves one more value in each tenure.
