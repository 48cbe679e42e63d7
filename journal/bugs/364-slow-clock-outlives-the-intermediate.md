# 364. A Python client whose clock was behind outlived the node's expired intermediate

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** With the node's clock 3 s ahead, the client connected again just after the node had ended its connection, and that one was never ended.

**Cause.** The fix of 348 took any intermediate that had expired before the handshake for a spare one.

**Fix.** Such a connection lasts a quarter of the time since that expiry. So the client judges the chain again, at most a quarter of its clock's error too late.

**Test.** `a_peer_whose_clock_is_behind_judges_the_chain_soon_after_it_expires_by_that_clock` fails if such a connection is never ended, as before the fix. In the tester's script the last commit came
7.8 s after the expiry before the fix, and 0.3 s before it with the fix.

**Cost.** After a spare certificate in a chain expires, connections are made anew every second at first, and under 100 times in the following year. A partition under that was not tried.
