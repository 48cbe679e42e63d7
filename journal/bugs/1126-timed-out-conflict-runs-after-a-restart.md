# 1126. A timed-out commit that was called a conflict runs after a restart (the rest of 1115)

Status: fixed
Found by: the fixer of 1115

**How it showed.** A commit under a bare identity timed out. The identity in `Unknown` was told of a conflict. After a restart with no record in between, the bare identity was replayed, and saved.

**Cause.** After a timeout that identity had the attempt's fence as its `born`, since it must still be able to run. The store took that for proof.

**Fix.** A client gives a bare identity no `born` but `FINDS_OUT` ([the rule](../clients/bare-identities.md)). The fence goes in `home`, and under that fence the client sends the identity bare.

**Test.** `retries::a_verdict_after_a_timeout_also_stops_the_bare_identity`. `lose/timed-out-conflict-runs-after-a-restart` and its control hold.

**Cost.** A caller that drops `home` can only find out, so a commit that never arrived is refused.
