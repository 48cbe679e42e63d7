# 1125. Another pool calls a saved commit refused (1081 by another way in; minor)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A bare identity's commit was saved. Its retry was *unknown*, since the pool was down. Another pool called that error's identity refused.

**Cause.** The client had reached no node, so the identity had no `home`, and any store's refusal counted.

**Fix.** Its `home` is then its *aim*: the cluster's nonce, or else the addresses that the client was given, and any plain partition. A refusal from elsewhere becomes *unknown*.
To doubt every refusal of such an identity would have left each commit of an outage unknown for good.

**Test.** `retries::a_retry_that_reached_no_node_is_refused_only_where_it_was_aimed`. `wrong/other-pool-refuses-an-unsent-retry` and its control hold.

**Cost.** A client that reaches the same nodes only under other addresses is told *unknown*, and which addresses to use.
