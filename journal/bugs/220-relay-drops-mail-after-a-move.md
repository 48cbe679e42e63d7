# 220. The example's relay dropped mail after its outbox was moved

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** With one entry in an outbox that was dumped and loaded into a partition with a lower `seq`, 1 of 10 later messages arrived.

**Cause.** The first new entry was numbered after the loaded one, and became the mark. Once the outbox was empty, `append` went back to the low `seq`.

**Fix.** The relay empties the last entry's value and keeps its key, so an outbox's keys always rise.

**Test.** `testing/reproductions/lose/relay-drops-mail-after-a-move.py`, which has since been ported to [letters](../groups/letters.md). Without the fix only the first new
message came. `lose/relay-drops-mail-after-a-move` holds.

**What failed.** The fix of 30 assumed that keys rise within one origin, and missed this.

**Cost.** One key stays in each outbox.
