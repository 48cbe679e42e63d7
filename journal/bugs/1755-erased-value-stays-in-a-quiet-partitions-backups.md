# 1755. An erased value stayed in a quiet partition's backups

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A small value shared a pack with other groups' tables. Long after `--history` and `--backup-keep` had passed, the pack still had it.

**Cause.** Shared packs were renewed only after a purge, or in every 96th backup. An idle partition makes no backups, and one at an unchanged root counted as a repeat.

**Fix.** A backup compares the shards' orders to compact with those in the last backup's image. It renews each shared pack that has anything dead if there is a new order, or if a shard that owed one has lost a file since. Such a backup is never a repeat. The second case covers a backup that ran during the compaction. For that, a store with no copies now owes its compaction until it has ended, as a replica does.

**Left.** What a timer or a rule deletes is promised to go by a known time only after a compaction, so that still waits for the 96th backup.

**Test.** `the_first_backup_after_a_compaction_needs_nothing_that_has_the_value_even_if_idle` in `crates/backup/tests/backup/upkeep.rs`.

**Cost.** Up to two backups after a compaction copy the live part of each shared pack that has anything dead, and read the lists of the others. Dropped copies and removed holds order compactions too. That was not measured on a large store. A store with no copies makes one more checkpoint.
