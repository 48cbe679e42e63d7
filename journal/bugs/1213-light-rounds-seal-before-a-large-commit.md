# 1213. Not a regression (1196 by another way): one large commit still seals a group for 50 s

Status: open
Found by: the tester of the fixes of fixes

**Promise.** pool.md: "While it is over about 5 s behind them, nothing is sealed."
**Trigger.** The target syncs in 600 ms. One commit of many values comes during the tenth light round.
**Seen.** With 12 MB, a read waited 49.7 s. The script now sends 6 MB.
**Cause, by reading.** `Mover::seal` calls `is_rest_bearable` only if `is_futile`. With `light_rounds >= LIGHT_ROUNDS` it seals without a look at what is left. That branch is older than the fix.

Expected to fail: stuck/light-rounds-seal-before-a-large-commit
