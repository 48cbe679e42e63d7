# 1560. The feed of all groups does not say that a held group's timer ran out

Status: fixed
Found by: a tester of legal holds

This entry was written later, from commit 4219e315 and [the design's entry](../groups/legal-holds.md#what-the-first-version-got-wrong). Of the numbers 1560 to 1564, only that of 1562 was recorded with its fault, so the others are assigned here. That commit mends four faults. Nothing says what a fifth was, so 1564 has no entry.

**How it showed.** Under a legal hold, `watch --groups` gave a timer's delete without `expired`.

**Cause.** The feed took that mark from a commit's last operation, and a hold puts what it preserves last.

**Fix.** It looks at the last operation that is not a put.

**Test.** `users_and_feeds_notice_no_hold_and_no_value_is_lost_until_the_last_is_removed` follows both feeds, and requires the mark on the timer's delete alone.
