# 1883. Across the upgrade, the repeat of a saved keyed commit was called invalid

Status: fixed
Found by: the tester of the fixes of retries and holds

**How it showed.** Release 0.6.0 saved a keyed commit with `skip_unchanged`, or with the timer of bug 1700. Its repeat met an upgraded node or gateway, and got 400. The fixes of 1702 and 1700 brought this.

**Cause.** Their new refusals came before the key's record, or an identity's receipt, was looked at.

**Fix.** Both are now *flaws*, which the store reports only if it has no record or receipt. A gateway sends such a commit only to record that it is invalid, which a leader of 0.6.0 also understands.
What is left is [bug 1900](1900-new-gateway-takes-a-saved-commit-for-another.md).

**Test.** `keyed::a_keyed_commit_cannot_skip_what_is_unchanged`. The script holds, also with `gateway` or `timers`.

**Cost.** Such a commit spends its key.
