# 336. A feed got `too_old` early in a second restart of the only copy with its history

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** The copy was away for 3 s, served for 10 s, and was away again. A feed was told after 2 s to start from a dump.

**Cause.** The first fix of 306 took two absences within 15 s for one.

**Fix.** Each copy has its own absence, which ends when it answers a request that is passed on to it.

**Test.** The end of `a_feed_waits_for_a_while_for_the_only_copy_that_has_its_history` got `too_old` while answers did not end an absence.
`wrong/second-restart-makes-a-feed-too-old` exits 0.

**Cost.** If nothing is passed on to a copy between two absences, they count as one unless 15 s lie between: see 363.
