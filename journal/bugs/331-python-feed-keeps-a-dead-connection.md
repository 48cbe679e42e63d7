# 331. A Python feed stayed on one dead connection until its timeout

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** Its connection died in silence before the first batch. `watch` raised `Unavailable` after 30 s, though any new connection worked.
The first fix of 317 caused it.

**Cause.** Every try took over the connection of the silent one before it.

**Fix.** Two connections take turns, so the second try is on a new one, and the third gains from the first one's lookup.

**Test.** `test_a_feed_that_is_slow_to_open_tries_two_connections_in_turn` saw one connection without the fix.
`stuck/python-feed-keeps-a-dead-connection` exits 0, also with `handshake`.

**Cost.** If both are dead, the feed runs out of time.
