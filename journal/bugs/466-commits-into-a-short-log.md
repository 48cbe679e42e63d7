# 466. Commits went into a log that the open had found short

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who ran it

**How it showed.** In the simulator. A shard's log was missing or short at an open, and later commits to that shard were saved into it, behind a hole. Putting the file back from a copy, which would
have mended the shard, then lost them. And where only a table was missing, the shard's sound log could be emptied under the store with no notice.

**Cause.** The fix of bug 103 exempted every log of a damaged shard from its check, so that old damage would not stop the other shards.

**Fix.** A log that the open reports takes no more appends, as an unreadable one already did. The next commit starts a new file, so no exemption is needed. The shard's reads fail until the file is back, as before.

**Test.** `shortened::a_log_that_the_open_found_short_takes_no_commit_and_can_be_put_back` and `a_log_is_watched_though_a_table_of_its_shard_is_missing` fail without the fix.

**Cost.** One more file for such a shard.
