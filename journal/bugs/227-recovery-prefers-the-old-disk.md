# 227. An old disk that had led for a moment stopped two sound members

Status: fixed
Found by: the tester of replication's and backups' fixes

**How it showed.** A snapshot from a growth booted 5 s before the other two nodes, and elected itself. They then had no leader, and `force-recover`
went on from the old disk and dropped their 100 commits.

**Cause.** The fix of 6 has a sole voter skip terms, so its one entry outranked the true log. It refused every vote, the others took its commit for
one that they lacked, and a forced recovery ranks by term.

**Fix.** A node that has been disproved says so in its hellos, and counts as an empty disk. It votes for any log that is not of its own branch, is no
longer trusted, and refuses to be forced. A sole voter finds that out again after a restart. A node with several voters never takes a sole voter for
its rival. A forced recovery is refused while a node of the same epoch answers with commits that the log lacks.

**Test.** `old_logs::one_that_has_led_does_not_outrank_members_that_start_after_it`: without the fix the old disk accepted the recovery. The
reproduction holds: the partition heals by itself.

**What failed.** Nothing was tried before this.

**Cost.** Hellos carry a trailer, which 0.2.0 ignores.

**Since.** An old disk [no longer leads](../control/catalogue.md), so this fix is gone. `old_logs::an_old_disk_of_a_sole_voter_never_leads` and its neighbours replace its test.
