# 501. `cluster status --check` passes a lone partition whose disk takes no writes

Status: fixed
Found by: the tester of the last fixes

**How it showed.** Its ext4 had turned read-only. For 24 s every put was refused as `disk_error`, and the check exited 0. Release 0.2.0 has it too, and the fix of 491 does not reach it.

**Cause.** A node reports only failing flushes and checkpoints. When a commit's own write fails, nothing is saved, so neither is due. A replica closes its store, and so shows it.

**Fix.** A failed batch counts against [the store's disk](../storage/disk-health.md) until another is saved, and for 10 s at least, since the disk may fail only some shards. The store also
finds a dead disk with no commit. A disk that is too full for puts was only a warning, and now fails the check too.

**Test.** `health::a_failed_commit_counts_until_another_is_saved_and_for_a_while_at_least`, and `promise/status-passes-a-lone-partition-on-a-dead-disk`.

**Cost.** After one passing error, a lone node that gets no further commit goes on failing the check.
