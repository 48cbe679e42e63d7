# 1152. Older clients conditional commits are all invalid

Status: fixed
Found by: the tester of upgrades and alerts

**How it showed.** After a node's upgrade, each commit with a condition or `skip_unchanged` from a client of 0.1.0 to 0.3.0 was invalid. A failed `add` was *unknown*.

**Cause.** Those clients give each commit an identity with no `born`, which 901 had made invalid. 1033 exempted only groups' commits, by a `user-agent` that not every earlier client sends.

**Fix.** A node asks `born` only of a client that says it can give one. For any other, a commit with none that applies nothing gets [its record](../clients/bare-identities.md#ending-the-retries) at the first attempt, and so its verdict.
To lift the requirement alone would have made each conflict *unknown*.

**Test.** `retries::a_client_that_knows_no_born_gets_verdicts_that_last`. `stuck/older-clients-conditional-commits-are-all-invalid` and its control hold.
By hand, `apply` of each of the three releases got a conflict for a failed condition and a failed `add`. Their Python clients were not run.

**Cost.** Such a commit writes one record if its batch has no other commit. A client that sends `born` pays nothing.

**Since 1185,** no answer depends on `user-agent`, so this exemption and its tests are gone. Such clients are brought to 0.5.0 before the nodes leave that release.
