# 1727. A gateway that was paused for 11 minutes applied keyed commits again

Status: fixed
Found by: the tester of the clients

**How it showed.** First tries waited in a paused gateway's sockets, while another gateway answered their repeats with 200 and 409. It woke after 11.5 minutes, and applied both.

**Cause.** A key's record lasts eleven minutes, and nothing bounded the age of a try.

**Fix.** Each place where a try can wait has a bound, which [the entry on keys](../clients/idempotency-keys.md#the-age-of-a-try) lists. A gateway that has stood still answers `unknown` on every connection that may be older.

**Test.** `test_idempotency.py`'s `test_a_gateway_that_has_stood_still_sends_on_no_try_that_has_waited`, for an open connection and one in the backlog, and the client's `a_keyed_try_that_is_too_old_is_not_sent`. The script holds. It takes 12 minutes, so CI leaves it out.
The node's own bound has no test in CI. In one trial, a try that had waited for 40 s at a paused lone node was applied by 0.6.0, and not by this build. A test made from that passed on 0.6.0 too, for a reason that was not traced, and was dropped.

**Cost.** After a pause of 10 s, one `unknown` and a new connection for each caller with a key. A keyed commit waits at most 30 s for a leader, whatever `--timeout` says. A node that has stood still for 35 s closes its connections.
