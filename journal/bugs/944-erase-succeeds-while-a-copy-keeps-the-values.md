# 944. `erase` succeeds while a copy keeps the values

Status: fixed
Found by: the tester of stated limits

**How it showed.** `erase` exited with 0 while a follower was down. That node still had the value long after its return.

**Cause.** Only a purge looked at `held_by`.

**Fix.** `erase` and `compact --group` compact every copy that answers, and then fail if any did not.

**Test.** `an_erasure_fails_if_it_misses_a_copy`.

**Cost.** The operator runs `compact --group` again once the copy is back.

**What is left.** `compact` with no group still only names such a copy, as the script of bug 587 requires.
