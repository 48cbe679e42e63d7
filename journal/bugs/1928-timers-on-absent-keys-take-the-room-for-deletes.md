# 1928. Timers on absent keys took a full disk's room for deletes

Status: fixed
Found by: CI

**How it showed.** The script of [1640](1640-timers-take-a-full-disks-room-for-deletes.md) failed again: on a full disk a caller went on setting timers, and the delete that would have made room got `disk_full`. No release had this.

**Cause.** With [the index of timers](../groups/timer-index.md), the order stage drops a timer whose key is absent. If nothing else is left, it logs a delete of that timer, so that the commit has a receipt. The gate saw only that delete, and gave it the deletes' room, though it frees nothing.

**Fix.** What a commit needs room for is judged before its timers are amended. Its price is still that of what is logged.

**Test.** `stuck/timers-take-a-full-disks-room-for-deletes`, unchanged. It held in 9 runs of 9, and with its control.
CI's refusal did not repeat in 7 runs before the fix, on a crowded machine. But in each the full disk took timers for all 30 s, up to a `seq` of 183,000 to 235,000. With the fix, 8 of the 9 runs had them refused by 36,000. One went on to 211,000, perhaps as flushes gave room back.

**Cost.** None in work: the same check runs earlier. On a full disk a timer on an absent key is refused, as in 0.6.0.
