# 1048. A retry is told `moved` by its group's owner

Status: fixed
Found by: the tester of the last record

**How it showed.** A repeat under a bare identity spun until its timeout, while its group served everyone else.

**Cause.** The fix of bug 973 handed every verdict to the target of a move, even `moved`. The owner then gave that answer.

**Fix.** That verdict stays behind.

**Test.** Its script, which CI runs. It shows a race, and no test forces the order yet.

**Cost.** None.
