# 913. Group restore takes another clusters backup

Status: fixed
Found by: the tester of backups

**How it showed.** `dump --from` gave a group from a partition that an earlier cluster had left.

**Cause.** It took the highest tenure in any folder.

**Fix.** `dump --from` reads only the partitions of the saved map, and refuses backups of two clusters.

**Test.** `a_dump_refuses_the_backups_of_two_clusters` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `group-restore-takes-another-clusters-backup.py`.

**Cost.** It reads each lease. Not measured.

**What failed, and what is left.** Only the script has a saved map.
