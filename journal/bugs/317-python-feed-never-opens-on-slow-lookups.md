# 317. While name lookups were slow, a Python feed did not open

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** With answers that take 3.5 s, `watch` raised `Unavailable` after 30 s on a healthy node. 5e87bd0 opened it at once.

**Cause.** Since the fixes of 68 and 155, each try dialled anew, and gRPC needs about 10 s for such a lookup, since it asks again. The client also
gave up its shared connection.

**Fix.** A try that gets no first batch in time passes its connection on to a later one: see 331. The fix of 316 keeps the shared one.

**Test.** `test_a_feed_that_is_slow_to_open_tries_two_connections_in_turn`, in its first form, saw no connection used again without the fix. `stuck/python-feed-never-opens-on-slow-lookups`
exits 0.

**What failed.** With the fix of 316 alone, the feed opened after 18 to 21 s.

**Cost.** A feed still needs one lookup, so none opens while the name server is down.
