# 975. One partitions outage blocks every groups dump

Status: fixed
Found by: the tester of backups

**How it showed.** `dump --from --at` failed for a group whose own partition covered that time.

**Cause.** Any partition's error ended it.

**Fix.** `dump --from --at` needs only the partition that served the group then, and names one that fails.

**Test.** `a_dump_to_a_time_needs_only_the_partition_that_served_then` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `one-partitions-outage-blocks-every-groups-dump.py`.

**Cost.** None known. Not measured.

**What failed, and what is left.** A place whose leases cannot be listed still ends it.
