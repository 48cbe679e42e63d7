# 547. Under gevent, an open feed stopped the whole process

Status: fixed
Found by: a tester of 25a65f45

**How it showed.** Beside a greenlet that followed a feed, a sleep of one second never ended.

**Cause.** grpcio waits in C, where gevent cannot switch, unless the program calls its `init_gevent`.

**Fix.** The client now waits only on Python's own lock and `poll`, which gevent patches ([python-client](../clients/python-client.md#one-core)).

**Test.** `stuck/python-feed-hangs-a-gevent-process` showed the fault before, and holds. `test_greenlets_wait_side_by_side` has 2,000 wait at once.
