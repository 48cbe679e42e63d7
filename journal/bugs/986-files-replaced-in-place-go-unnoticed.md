# 986. Files replaced in place go unnoticed

Status: fixed
Found by: the tester of one store

**How it showed.** An older copy was written over a live store in place, as by `rsync --inplace`. Later commits were called saved, and lay behind a hole.

**Cause.** An overwrite showed only through `lock`, which never differs and so was skipped. A segment's length never changes.

**Fix.** Each append first reads back one sector of the last saved record. If that is now blank, or another record's, the store stops. A flipped bit or a garbled sector still counts as damage, which a replica repairs while it runs.

**Test.** `nothing_is_saved_after_an_older_commit_log_is_written_over_it_in_place`.

**Cost.** One cached read of 512 bytes for each batch, and one at an open.
Commits now stall while reads of the commit log hang, by reading because of this: `stuck/hung-read-on-a-lone-node-passes-for-health` holds on 0.4.0, and can no longer set its scene.

**Not built.** inotify's `IN_CLOSE_WRITE` cannot tell the store's own handles from another program's. Reading back the very last record would take a failed sync for an overwrite.

**What is left.** Commits that the copy itself writes over are gone. A table or a shard's log that alone is overwritten at its full length shows as damage when it is read.
