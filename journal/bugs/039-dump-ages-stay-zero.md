# 39. `dump --addr` gave age 0 for old keys

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** While a feed kept the node's observer alive, a key of 85 s had `age_s` 0.

**Cause.** A view that was ahead of a new checkpoint took only the tables from it, and so kept the ages of its first.

**Fix.** It takes the ages too.

**Test.** `pins::ages_reach_a_reader_that_is_always_ahead_of_the_checkpoint` in the simulator's `observer` suite fails without the fix.
`wrong/dump-ages-stay-zero` holds.

**Cost.** None.
