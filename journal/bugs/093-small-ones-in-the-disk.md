# 93. Small ones: an old write-back error, a forked child's lock, and `cp -al`

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** From reading. A write-back that failed under a killed node failed its successor's first checkpoint. A child that was forked
without `exec` keeps a dead writer's lock. The manual did not say that `cp -al` makes no snapshot.

**Cause.** Linux reports an error that nobody has seen to the next descriptor. A fork shares open-file-description locks.

**Fix.** An open after a crash takes such errors from each log, whose unsynced parts it will write again in any case. The manual says the other two.

**Test.** `crashes::a_write_back_that_failed_under_the_last_writer_fails_no_checkpoint` fails without the fix.

**What failed.** The lock was not changed. A process's own locks end when it closes any descriptor of the file, which an observer in that process would do.

**Cost.** An open and one call for each log, after a crash. Not measured.

Known issue: if a program forks without `exec` while it has a store open, and is then killed, the directory stays locked until the child ends.

Known issue: `replay_bytes` can pass its bound, so its alert can fire on a healthy node under heavy load. This was not attempted, and has no test.

Expected to fail: crates/store/src/disk/os.rs::a_lock_ends_with_a_killed_process_even_if_a_child_has_the_descriptor
