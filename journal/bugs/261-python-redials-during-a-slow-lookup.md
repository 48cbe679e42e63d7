# 261. While name lookups were slow, one pause of a node stopped a Python client

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** With lookups of 2.2 s, a node was paused for 5 s. No commit was saved afterward.

**Cause.** Since the fixes of 100 and 152, each call that runs out replaces a connection that is a second old, also one that is still opening. The
background refresh did that every 2 s.

**Fix.** The age at which a connection may be replaced doubles, up to 16 s, while each new one fails too. It starts again after one that has lasted.

**Test.** `test_a_connection_that_is_slow_to_open_gets_its_time_in_the_end` in `python/tests/test_connections.py`. Without the fix no connection got
over 2 s. `stuck/python-redials-during-a-slow-lookup` holds.

**What failed.** Nothing was tried before this.

**Cost.** After a long silence of a node, a change of its IP address may be noticed up to 16 s later.
