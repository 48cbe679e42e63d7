# 986. Files replaced in place go unnoticed

Status: fixed
Found by: the tester of one store

**How it showed.** An older copy was written over a live store in place, as by `rsync --inplace`. Later commits were called saved, and lay behind a hole.

**Cause.** An overwrite showed only through `lock`, which never differs and so was skipped. A segment's length never changes.

**Fix.** The store reads back a segment that another program has written to, and stops if a record there is now blank, or another's: see 1046. A flipped bit or a garbled sector still counts as damage, which a replica repairs while it runs.

**Test.** `nothing_is_saved_after_an_older_commit_log_is_written_over_it_in_place`.

**What failed.** The first fix read back a sector of the last saved record before each append. It missed a hole further back (1046), and stalled commits while reads hung (1057).

**What is left.** Commits that the copy itself writes over are gone. A table or a shard's log that alone is overwritten at its full length shows as damage when it is read.
