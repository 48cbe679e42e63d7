# 345. A Python request failed though its node had been back for 12 s

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** The connection died in silence, and new ones failed for 18 s. The commit ended as `Unknown` at 30 s. The fix of 316 caused it.

**Cause.** Each try on the dead connection doubled the time of the next, and nothing tried the new one meanwhile.

**Fix.** A try on a connection that was given up has a second, and does not lengthen the next. One to an IP address is not kept at all, since its
successor needs no lookup.

**Test.** `test_a_connection_that_stays_silent_gets_only_short_tries` saw longer ones without the fix. `stuck/python-waits-on-its-dead-connection`
exits 0, also with a name for its address.

**Cost.** A node that is known by name may be found a second later after such an outage.
