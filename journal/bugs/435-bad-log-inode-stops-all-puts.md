# 435. After a crash, a bad inode on one log had the puts of all shards refused

Status: fixed
Found by: the tester of the store's fixes

**How it showed.** A lone node started with such a log, as the fix of 384 lets it. Every checkpoint then failed, and after 60 MB so did every put. Before that fix it did not start.

**Cause.** A checkpoint must write a log's carried parts again before their copies may go, and one file's error ends it.

**Fix.** After a crash, a shard whose log the open could not read is flushed at once. That reads the copies, and leaves no log to write. It also mends the shard.
It works only if the rest of the log can be read, or has copies too.

**Test.** `unreadable::a_log_with_a_bad_inode_is_flushed_from_its_copies_and_stops_no_checkpoint` in the simulator's `store` suite fails without the fix. The tester's script holds.

**What failed.** A checkpoint that gives the file up was not built. If the error passed, the saved commits whose copies it had dropped would be lost.
A manifest that names a log in two pieces would need the shard's root at the cut, which nothing records.

**Second fix.** If the log cannot be loaded either, the checkpoint writes its carried parts to a file of their own, `SHARD-SEQ.aside`, and goes on. An open moves them
to the log once that works again, and a flush makes them needless. `unreadable::a_log_with_a_bad_inode_and_only_some_copies_stops_no_checkpoint` was the expected failure. It was not run on a real file system.

**Cost.** A listing of the top directory at an open, and at the first checkpoint. If the error passes after a power loss, the shard counts as damaged until a restart.
