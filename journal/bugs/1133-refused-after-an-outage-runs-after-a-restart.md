# 1133. Refused after an outage runs after a restart

Status: fixed
Found by: the tester of the fixes of record

**How it showed.** In a pool, a bare identity's `add` failed. The caller asked under `Unknown.identity` while the node was down, and was then told `Refused`. After a second restart the bare identity was saved over a later value.

**Cause.** Three places replaced `FINDS_OUT` with a `born` of 0, which the store takes for proof.

**Fix.** One function, `finding_out`, makes every such identity, and keeps a bare one bare ([the rule](../clients/bare-identities.md)).

**Test.** `retries::a_retry_that_reached_no_node_is_refused_only_where_it_was_aimed` checks the `born`. The script and its control hold. Script in CI: lose/refused-after-an-outage-runs-after-a-restart

**Cost.** That refusal now needs a record (1147).
