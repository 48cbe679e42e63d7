# 726. A load merges a dump of many groups

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A directory is dumped with `--groups`, and that is loaded into one of them. The load succeeds, and the group has the other tenants' messages.

**Cause.** The loader reads each entry's `group` only as the mark of a first line.

**Fix.** A line that names another group is refused.

**Test.** `wrong/load-merges-a-dump-of-many-groups`
