# 1340. A follower whose address had been silent took minutes to catch up

Status: fixed
Found by: a trial of release 0.5.0 by a new user

**How it showed.** A follower came back at a new IP address, or at its own after 75 silent seconds. It was ready after one to two minutes.

**Cause.** Two. The link for entries was dialled with no limit, so it waited out TCP's retries of its first packet. And the leader, which drops a link that carries nothing, took the entries that the
follower had before its restart for new ones on their way to its disk. So it thought that the link worked. With only the first mended, a power cut, which closes no connection, still cost 18 s.

**Fix.** Every connection has [the same limits](../network/connections.md), and TCP gives up after 20 silent seconds. Only entries that came since the follower's log was compared count as progress.

**Test.** `a_follower_that_restarts_is_dialled_again_if_no_entry_reaches_it`. `stuck/silent-address-stalls-catch-up` shows the fault on 0.5.0 and exits 0, also with `power` and `reboot`.

**Cost.** An idle connection sends a TCP probe every 5 s.
