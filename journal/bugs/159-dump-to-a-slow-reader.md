# 159. A dump of many prefixes failed if its reader paused

Status: fixed
Found by: the tester who tried public bug reports

**How it showed.** The client's HTTP/2 library ended the connection for too many small unread frames.

**Cause.** The node sent a message for each shard and prefix, even an empty one.

**Fix.** A dump works in steps of up to 256 scans or 512 KiB. It makes no empty chunk, and sends nothing under 256 bytes but its start and end. The
relay gathers small messages too.

**Test.** `a_dump_sends_no_empty_chunks_and_few_small_frames` counted 8,002 frames without the fix. `stuck/dump-to-a-slow-reader-fails` exits 0.

**What failed.** Taking the first step before the call was answered kept a caller from its headers while the watchers' share was full, and an older
test caught that.

**Cost.** One more copy of each chunk; not measured.
