# 306. A feed got `too_old` while the only copy with its history restarted

Status: fixed
Found by: the tester of the clients' fixes, by reading

**How it showed.** In a test, two copies had no history and the third was stopped. The feed was told to start again from a dump.

**Cause.** The fix of 81 counted a copy that did not answer as one without the history, so that a dead node would not hide a true `too_old`.

**Fix.** For the first 15 s of such an absence the answer is `UNAVAILABLE`, which clients try again. After that the copy's history is given up, as the
manual now says.

**Test.** `a_feed_waits_for_a_while_for_the_only_copy_that_has_its_history` got `too_old` at once without the fix. There is no script.

**What failed.** The first form had one timer for all copies, which started again after 15 s with no request. A tester read that a consumer with a
short timeout, run now and then, would never learn of `too_old`. Its replacement caused 363, so that cost stays.

**Cost.** While a member is down, a true `too_old` takes 15 s, and a caller with a shorter timeout first gets `unavailable`.
