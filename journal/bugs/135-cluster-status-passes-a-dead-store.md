# 135. `cluster status --check` passed a lone partition that answered nothing

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A file of its store had been removed, and the role was still `leader`.

**Cause.** Only the clients' service checked the directory.

**Fix.** `Describe` makes the same check.

**Test.** `a_lone_partition_that_has_lost_its_files_is_not_healthy` stayed healthy without the fix. `wrong/cluster-status-passes-a-dead-store` exits
0.

**Cost.** None known; not measured.
