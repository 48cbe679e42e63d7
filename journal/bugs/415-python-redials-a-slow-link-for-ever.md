# 415. Where a round trip took over a second, Python dropped each working connection

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** With TLS and a round trip of 2 s, four threads saved nothing in 70 s, on 20 connections. 5e87bd0 saved 35 commits on one.

**Cause.** That of 396, made worse by the fix of 369: once a connection had answered, the next try of 1 s replaced it again.

**Fix.** First tries follow the round trip, as in 396, now from any node's first answer and up to 16 s. A try that began before that was known, and got under half of it, does not cost its connection.

**Test.** `test_a_try_that_turns_out_too_short_for_its_link_keeps_the_connection` fails with that rule taken out. `stuck/python-redials-a-slow-link-for-ever` held three times of three, with about 60 commits on 5
connections, and also with 1.2, 1.7 and 2.4 s, and with 1 and 16 threads.

**What failed.** The fix of 396 alone saved 5 commits and failed 6. With the new rule and a limit of 8 s it still failed, since the first call on a new connection with TLS took four round trips, which is just that.

**Cost.** A new client still finds the round trip by doubling: its first commit took 25 s with 2 s. With 3 s, each thread's first commit ran out of time and the later ones were saved, where 5e87bd0 took up to 29 s and failed none.
