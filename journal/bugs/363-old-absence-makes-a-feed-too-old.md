# 363. A feed got `too_old` at once in a short restart, because of an absence long ago

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** A feed was ended while the only copy with its history was away. In that copy's next restart, another got `too_old` at once. The fix
of 336 caused it.

**Cause.** An absence ended only when the copy answered a request that was passed on.

**Fix.** It also ends after 15 s in which nothing was asked of that copy.

**Test.** `relay::tests::an_absence_starts_again_after_a_gap` failed without the fix.
`wrong/old-absence-makes-a-feed-too-old` exits 0.

**Cost.** While a member is down, a consumer with a timeout under 15 s that asks only now and then gets `unavailable`, whose message quotes `too_old`.
