# 1758. Identities that were used in other groups refused a tenant's commits

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** A backend committed to one group as `worker-1`. A bot of that name, limited to another group, had its first five commits called invalid.

**Cause.** A retry may come under the other kind of certificate, so a confined name's twin was asked too. That one's numbers count in the whole range.

**Fix.** The twin has a say only if it has this very commit's receipt or verdict, or has dropped the receipt for that number. While no record has a number that the twin has used, the commit is sent again. The dropped receipts are bug 1854. [The decision](../network/what-a-tenant-may-affect.md) has the options.

**Test.** `a_confined_name_shares_no_numbers_with_its_twin_but_finds_its_own_commits_there`, and secure/other-groups-identities-refuse-a-tenants-commits.

**Cost.** A sender that changes to a limited certificate keeps its receipts, but starts a new count. So if it then repeats a commit that was never saved, and whose verdict the node no longer has, that commit runs.
