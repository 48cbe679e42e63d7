# 1900. Across the upgrade, a gateway takes the repeat of a saved keyed commit for another commit

Status: fixed
Found by: the tester of the fixes of retries and holds by reading, and then shown by the fixer of 1883

**How it showed.** A keyed commit has a timer on a key with an appended number, and a later append to the same prefix, as in bug 1700. A gateway of 0.6.0 saves it. Its repeat at an upgraded gateway gets 400: "this idempotency key was used for another commit". Other commits get their receipts.

**Cause.** The fix of 1700 puts such a timer at another place among the operations, so the commit's digest differs from the record's.

**Fix.** If a keyed commit's order differs from 0.6.0's, and it ends as invalid, the gateway asks again in the old order. That attempt can only record that it is invalid, so it never runs. The reply's appended keys go by the old places.
The text is parsed a second time for that, since the commit does not show which timers its caller wrote as operations of their own.

A digest that ignores the order was weighed. It needs an upgraded node, and changes the digests that 0.6.0 has stored for the clients' commits, whose timers never came last.

What is left is [bug 1940](1940-gateways-of-two-releases-disagree-on-a-repeat.md).

**Test.** Script in CI: wrong/new-gateway-takes-a-saved-commit-for-another

**Cost.** A keyed commit with a timer before another operation is parsed twice. Others pay one pass over their operations: in three runs each on a crowded machine, a gateway's CPU for a timed put was 197 to 201 µs against 186 to 196 before, and for 200 of them 488 to 553 against 455 to 516. For such a commit, a key that was used for one which differs only in which operation has the timer gives that one's receipt, as in 0.6.0.
