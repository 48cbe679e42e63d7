# 1900. Across the upgrade, a gateway takes the repeat of a saved keyed commit for another commit

Status: open
Found by: the tester of the fixes of retries and holds by reading, and then shown by the fixer of 1883

**How it shows.** A keyed commit has a timer on a key with an appended number, and a later append to the same prefix, as in bug 1700. A gateway of 0.6.0 saves it. Its repeat at an upgraded gateway gets 400: "this idempotency key was used for another commit". Other commits get their receipts.

**Cause.** The fix of 1700 puts such a timer at another place among the operations, so the commit's digest differs from the record's.

**Not tried.** A gateway whose order differs from 0.6.0's could, on that verdict, ask again in the old order. That only looks the record up.
