# 252. Behind a balancer, a cancelled Python commit overwrote a later one

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** A commit was cancelled while its connection stalled. The copy that was to settle it went to another partition's node, the next
commit was saved, and the first then arrived.

**Cause.** Any failure that was not transient counted as settling the earlier commit, though a mismatch from the wrong node says nothing of it.

**Fix.** It is settled only by a verdict, or if it is malformed. Any other failure is the later commit's, which tries again or fails unsent.

**Test.** `test_a_mismatch_from_another_node_settles_no_earlier_commit` in `python/tests/test_connections.py`. Without the fix the earlier value won.
`lose/python-order-behind-a-balancer` holds.

**What failed.** The fix of 229 sent the settling copy on a connection of its own, which opened this way.

**Cost.** None on the usual path.
