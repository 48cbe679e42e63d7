# 986. Files replaced in place go unnoticed

Status: open
Found by: the tester of one store

**Promise.** P75: a store whose files are replaced stops saying saved. P1.
**Trigger.** An older copy is written over a live store in place, skipping equal files (as `rsync --inplace` would, or a `cp` of one segment), while it has records past its checkpoint.
**Seen.** 3 of 3: 5 of 5 later commits are called saved. After a kill the store does not open ("saved record 6 is not at byte ..."), and those commits lie behind the hole. Control 3 of 3. With `all` (so `lock` is written too) nothing is called saved, 1 of 1. If a checkpoint had covered all records before the copy, the later commits survived (1 run).
**Cause.** disk/src/disk/watch.rs sees an overwrite only through MODIFY on `lock`, which is empty and never differs. A segment has a fixed length, so `check_not_shortened` passes. Possible fixes, not tried: IN_CLOSE_WRITE on the folders, or reading the last record's header back at an append.

Expected to fail: lose/files-replaced-in-place-go-unnoticed
