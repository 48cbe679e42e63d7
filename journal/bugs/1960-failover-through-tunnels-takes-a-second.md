# 1960. Through tunnels, a failover from a paused leader took a second

Status: fixed
Found by: the tester of the network path, before any release had it

**How it showed.** 1.1 s, against 0.27 before the client's searches were made cheaper.

**Cause.** The search for a successor gives the members a second before it asks the given addresses. Behind tunnels only those lead anywhere.

**Fix.** It does not wait if the leader was itself reached under another address than its own.

**Test.** `through_tunnels_it_is_heard_of_as_soon` in the client. It was not timed again on real tunnels.

**Cost.** Such a client asks its given addresses whenever its leader is slow, as 0.6.0 did.
