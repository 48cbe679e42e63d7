# 1758. Identities that were used in other groups refuse a tenant's commits

Status: open
Found by: the tester of rights and bad input

**How it showed.** A backend commits to one group as `worker-1`. A bot of that name, limited to another group of that range, has its first five commits called invalid. Another name works.

**Cause.** The bot may be that backend under a new certificate, so a confined name's twin is asked too. That one's numbers count in the whole range, and no record says in which groups they were used.

**Tried.** The twin was given a say only over the very commits that it had saved or judged. The script then held, but a refused commit could apply, which is bug 1876 and worse. So that was undone. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** secure/other-groups-identities-refuse-a-tenants-commits, which is expected to fail.

**A second reader** agrees that no rule is safe with what a store records today, but not that no safe fix exists. It needs a new record, and would help only names that are first used after the upgrade. See [the second reading](../network/what-a-tenant-may-affect.md#a-second-reading).

[A fourth reading](../network/what-a-tenant-may-affect.md#a-fourth-reading) shows that any fix needs a write for a refused commit, or the table of names on disk.
