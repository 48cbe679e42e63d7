# 1237. A rebuilt copy gets an erased value back, after it had left every file

Status: fixed
Found by: the tester of the core

**Promise.** P221, P216: after `erase`, or a delete and `compact`, and then `--history`, no value is left.

**Trigger.** Erase a group, and wait until no file of any node has the value. Then one follower loses its disk, and starts on an empty directory. The partition must have under 8 MiB of entries since its leader started. With the argument `early` the disk is lost while history still has the value.

**Seen.** 3 of 3 on fd5f8b51, and 4 of 4 with `early`. The value is back in that node's live shard log, and stays for six times `--history`. The control keeps the disk, and holds. `testing/protocol/erasures.py --slow` found it, in two of three partitions.

**Cause.** A blank node replays entries if the leader has them. `Recent::trim` (`store/src/pipeline/recent.rs`) keeps 8 MiB with no limit of time, and only a purge cuts it. Besides, a compaction is no entry, so any replay writes the put and the delete to a log that nothing then flushes. Trimming alone would not mend `early`.

**Fix.** A replica that is compacted on request leaves the empty file `compacted`. From then on, as a leader, it sends an empty node for an image, which has no such value.

**Not chosen.** To have the new node compact after its replay would first write the value again. To send every empty node for an image would take its history from partitions that erase nothing.

**Test.** `nor_what_was_compacted_away_though_history_has_it_and_all_have_restarted`, and `secure/rebuilt-copy-replays-an-erased-value`, also with `early`.

**Cost.** After an erasure, a `compact` or a move away, a new copy of a small partition starts with no history, as that of a large one does. A compaction syncs one more directory.
