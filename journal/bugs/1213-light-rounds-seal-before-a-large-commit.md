# 1213. Not a regression (1196 by another way): one large commit still seals a group for 50 s

Status: fixed
Found by: the tester of the fixes of fixes

**Promise.** pool.md: "While it is over about 5 s behind them, nothing is sealed."
**Trigger.** The target syncs in 600 ms. One commit of many values comes during the tenth light round.
**Seen.** With 12 MB, a read waited 49.7 s. The script now sends 6 MB.
**Cause, by reading.** `Mover::seal` calls `is_rest_bearable` only if `is_futile`. With `light_rounds >= LIGHT_ROUNDS` it seals without a look at what is left. That branch is older than the fix.

**Fix.** The mover measures what is left before every seal. That count also missed changes that were already fetched.
A burst can still come between that look and the seal. So a move that has megabytes left 10 s after its seal is cancelled, and its source serves again.

**Test.** `outrun::a_burst_in_any_round_is_copied_before_the_seal` and `outrun::a_burst_that_slips_in_before_the_seal_ends_the_move`. The script's read waits 1.3 s.

**Cost.** One or two more calls before each seal, which were not timed. Receipts are still not measured.
