# 1127. With no inotify, a copy over a busy commit log can go unnoticed

Status: open
Found by: reading the fix of 1046

**Trigger.** The node's user has no inotify queue left, which `status` warns of. Another program writes an old copy's blocks into the commit log, and leaves the file with the time of the store's own last write.

**Seen.** In a test that sets that time back, the next commit is called saved. Unforced, every write must fall within one of the store's own, or before Linux 6.13 in the same tick of the clock. That was not reproduced.

**Cause.** Only the files' times tell such a store when to read its log back.

**What failed.** A read before each append missed holes further back, and stalled commits while reads hung (1046, 1057). Walking the whole log for each batch, or refusing to start without inotify, was not built.

Expected to fail: crates/store/tests/directory.rs::without_inotify_a_copy_that_leaves_no_new_time_is_noticed
