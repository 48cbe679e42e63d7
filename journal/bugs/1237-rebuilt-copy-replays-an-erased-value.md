# 1237. A rebuilt copy gets an erased value back, after it had left every file

Status: open
Found by: the tester of the core

**Promise.** P221, P216: after `erase`, or a delete and `compact`, and then `--history`, no value is left.

**Trigger.** Erase a group, and wait until no file of any node has the value. Then one follower loses its disk, and starts on an empty directory. The partition must have under 8 MiB of entries since its leader started. With the argument `early` the disk is lost while history still has the value.

**Seen.** 3 of 3 on fd5f8b51, and 4 of 4 with `early`. The value is back in that node's live shard log, and stays for six times `--history`. The control keeps the disk, and holds. `testing/protocol/erasures.py --slow` found it, in two of three partitions.

**Cause.** A blank node replays entries if the leader has them. `Recent::trim` (`store/src/pipeline/recent.rs`) keeps 8 MiB with no limit of time, and only a purge cuts it. Besides, a compaction is no entry, so any replay writes the put and the delete to a log that nothing then flushes. Trimming alone would not mend `early`.

Expected to fail: secure/rebuilt-copy-replays-an-erased-value
