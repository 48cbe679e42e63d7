# 1878. Callers that had given up filled a gateway in one partition's outage

Status: fixed
Found by: the tester of the callers' fixes, before any release had it

**How it showed.** A service sent 1,500 reads a second for a dead partition, and closed each after half a second. A third of a healthy group's reads failed.

**Cause.** Since the fix of 1831 a close may be a half-close, so the connection stayed. In a crowd it was ended only after 6 s.

**Fix.** The close wakes its connection, which ends at once if three quarters of the seats are taken. Those that closed before that go at their next tick.

**Test.** `test_callers_that_have_given_up_keep_no_other_out`, and stuck/callers-that-gave-up-fill-a-gateway-in-one-partitions-outage.

**Cost.** In such a crowd, a caller that half-closes may get no answer, as in 0.6.0.

**A second reader** ran the script, which holds, also if each caller pipelines a second request. Large commits that were given up still fill the gateway's memory, which is bug 1892. Feeds count toward a crowd, so many of those also cost a caller that half-closes its answer. That was read, and not run.
