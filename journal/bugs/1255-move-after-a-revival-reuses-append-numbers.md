# 1255. REGRESSION from 1224's fix: after a revival, a move makes `append` use numbers again

Status: fixed
Found by: the tester of the fixes of identities and numbers

**Promise.** P24: a key that `append` made names one message.

**Trigger.** A partition is recreated. One of its groups is copied to another partition by `dump` and `load`. The copy gets appends, is emptied, and moves to the recreated partition. The caller never chose a number.

**Seen.** 96 of 100 later appends got a used key, in 2 of 2 runs on 3239b04d. It holds on fd5f8b51 (2 of 2), and with no recreation.

**Cause.** Since ee44c922 a revival puts ordinary `seq`s above `COUNTS` (10^12). `numbers.rs` takes those for times, so `pass_counts` no longer takes the target's `seq` past them, and 1168's floor holds only while a live key is left. So 1168's known rest now reaches the store's own numbers. By the manual, `cluster restore` leaps too. To try: class a number as a count if it is within some distance of the pool's revival ceiling.

**Fix.** That of 1224 was undone, so 1224 is open again.

**Test.** The script.

**Cost.** None beyond that bug.

Script in CI: wrong/move-after-a-revival-reuses-append-numbers
