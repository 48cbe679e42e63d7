# 435. After a crash, a bad inode on one log had the puts of all shards refused

Status: partly fixed
Found by: the tester of the store's fixes

**How it showed.** A lone node started with such a log, as the fix of 384 lets it. Every checkpoint then failed, and after 60 MB so did every put. Before that fix it did not start.

**Cause.** A checkpoint must write a log's carried parts again before their copies may go, and one file's error ends it.

**Fix.** After a crash, a shard whose log the open could not read is flushed at once. That reads the copies, and leaves no log to write. It also mends the shard.
It works only if the rest of the log can be read, or has copies too.

**Test.** `unreadable::a_log_with_a_bad_inode_is_flushed_from_its_copies_and_stops_no_checkpoint` in the simulator's `store` suite fails without the fix. The tester's script holds.

**What failed.** A checkpoint that gives the file up was not built. If the error passed, the saved commits whose copies it had dropped would be lost.
Writing those parts to a new file would need a manifest that names a log in two pieces, which is a new format.

**Cost.** None.

Known issue: if a shard's log that a lone node is writing gets a bad inode or sector under bytes that are not in memory, as after a crash or a restart, its checkpoints may fail. In the end puts to all shards are refused. Reads of the other shards go on. Check the file system, or restore a backup.

Expected to fail: testing/sim/tests/store/unreadable.rs::a_log_with_a_bad_inode_and_only_some_copies_stops_no_checkpoint
