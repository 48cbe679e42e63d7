# 1820. Many groups with a timer took a node past its memory bound

Status: fixed
Found by: the tester of the limits

**How it showed.** With a million users who each had a timer of a week, a node with `--memory 32MiB` took 352 MiB, against a bound of 160.

**Cause.** Every node kept each group's next deadline, however far off.

**Fix.** It keeps the queues that are due within two seconds, and stops reading [the index](../groups/timer-index.md) at 32,768 of those. Idempotency keys' timers go the same way.
Groups' retention rules are still all kept in memory, which the same note measured. That is not changed here.

**Test.** `a_timekeeper_keeps_only_what_is_due_soon_and_finds_that_in_one_slice_after_a_move`, and promise/many-groups-timers-pass-the-memory-bound, which took 132 MiB.

**Cost.** A node reads a queue's hint and two keys shortly before it falls due.
