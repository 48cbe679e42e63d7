# 1863. A fixed number of commits in flight was refused as overload beside light groups

Status: fixed
Found by: the tester of the clients

**How it showed.** 200 tasks each put 64 kB in turn, beside ten light groups on one client. With syncs of 10 ms, about 4,500 of 15,000 commits were refused.

**Cause.** Two things kept a heavy group from its neighbours. The client paces it, and the node refused what was over its share. The node's bound can be lower than the client's, and it cannot tell a flood from a fixed number in flight.

**Fix.** The client always sends `waits`, so the node holds its stream back and refuses nothing as over a share. The client's own bounds turn a flood away, as the manual says. See [the figures](../network/shares.md#the-client-paces-so-the-node-need-not-refuse).

**Test.** The script, which CI runs.

**Cost.** Light groups on a stream wait behind all that the heavy one has under way.
