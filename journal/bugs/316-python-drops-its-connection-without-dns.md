# 316. While the name server was down, one slow answer stopped a Python client

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** A node that is known by name was paused for 3 s. Every commit of the next 25 s was refused. 5e87bd0 went on.

**Cause.** Since the fixes of 100 and 152, a call that ran out gave up its connection, and a new one needs a lookup.

**Fix.** A connection that was only silent is kept. It and its successor take turns, until one of them answers.

**Test.** `test_a_silent_connection_is_kept_until_a_new_one_answers` ran out of time without the fix. `stuck/python-drops-its-connection-without-dns`
exits 0.

**Cost.** While a node is down, every other try may go to a connection that is dead. Not measured.
