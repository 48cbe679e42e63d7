# 1854. A tenant's commit is unknown if a namesake has dropped the receipt for its number

Status: open
Found by: the attempt at 1758, of which this is the hardest part

**How it showed.** A backend with the role `write` commits to one group as `worker-1`, with `settled_below`. A bot of that name, limited to another group of that range, gets *unknown* for each number below that. Another name works.

**Cause.** The bot may be that backend under a new certificate, and its commit the retry of one whose receipt has gone. Nothing says in which group that was saved.

**Tried.** Running it would apply such a retry twice. A record for each name and group has no bound, and a filter of groups for each name is full for any backend. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** secure/namesakes-dropped-receipts-leave-a-tenants-commit-unknown, which is expected to fail.

**A second reader** agrees that no rule is safe with what a store records today, but not that no safe fix exists. It needs a new record, and would help only names that are first used after the upgrade. See [the second reading](../network/what-a-tenant-may-affect.md#a-second-reading).

[A fourth reading](../network/what-a-tenant-may-affect.md#a-fourth-reading) shows that any fix needs a write for a refused commit, or the table of names on disk.
