# 107. A commit of conditions alone was judged against its client's later commit

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After lost answers and a restart, it got a receipt where it had to conflict.

**Cause.** Only a commit with operations counted as one that may leave no trace.

**Fix.** Any commit with a condition does.

**Test.** `a_commit_of_conditions_alone_is_not_judged_against_a_later_one` got the receipt without the fix. It takes the steps of
`wrong/check-sees-later-commit`, which exits 0.

**Cost.** Another name's commit waits for its answer, as the manual says.
