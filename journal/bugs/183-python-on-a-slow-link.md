# 183. Python could not get an answer that took 4 s to arrive

Status: fixed
Found by: the tester of the clients

**How it showed.** One page of a scan at 2 Mbit/s raised `Unavailable` after 30 s.

**Cause.** Tries of 1, 2 and 4 s each filled the link for the next, and pings that waited behind the data cut the connection.

**Fix.** The second try, at a node that has just answered again, gets 8 s, and the third the rest. The client no longer pings: every call and every
wait for a batch has a limit, after which it dials again.

**Test.** `test_an_answer_that_takes_seconds_is_waited_for` failed without the fix. The finder's script exits 0: the page took 8.7 s, and 8.4 s for
the command.

**Cost.** A leader that freezes during a second try is left after 8 s, not 2.
