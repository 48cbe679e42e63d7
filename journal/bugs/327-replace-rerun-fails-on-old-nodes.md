# 327. On nodes of 0.2.0, the rerun of a finished `replace` failed

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** With the old node dead, it said that the arguments were the wrong way round.

**Cause.** The fix for 28 looks for that node in a list which those leaders do not keep.

**Fix.** Under such a leader, it is enough that the members have changed at all.

**Test.** `under_an_early_release_any_change_may_have_been_this_one`. It fails without the fix. The tester's script exits 0.

**Cost.** There, reversed arguments pass as they did in 0.2.0, if the first does not answer and an earlier change was made.
The command then warns that the second is a member, whose directory must stay. No test covers that warning. The manual has the upgrade finished first.
