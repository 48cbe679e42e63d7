# 369. After an earlier pause, a short outage stalled a Python client for 21 s

Status: fixed
Found by: the second tester of the clients' newest fixes

**How it showed.** A node had been paused for 19 s. Later, an outage of 1.5 s made a commit take 21 s. 5e87bd0 took 3 s.

**Cause.** The age at which a connection may be replaced, which doubles since the fix of 261, went back only after one had lasted 32 s.

**Fix.** It goes back as soon as a new connection has answered.

**Test.** `test_after_an_answer_a_connection_that_fails_is_replaced_as_soon_as_ever` failed without the fix.
`stuck/python-keeps-a-connection-that-never-opened` exits 0.

**Cost.** None known.
