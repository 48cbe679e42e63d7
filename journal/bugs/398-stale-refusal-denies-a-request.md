# 398. A denial that was over failed one more Python request

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** One address was a guarded service, and the node at the other had refused for a while too. Once it was back, a request still raised `Denied`.

**Cause.** The fix of 263 kept the addresses that had refused for the whole client, and the first of them to be asked again completed the set.

**Fix.** Each request keeps its own. The Rust client is unchanged: it asks its addresses again every second in the background.

**Test.** `test_a_denial_that_is_over_fails_no_later_request` raised `Denied` without the fix.

**Cost.** Each denied request asks every address.
