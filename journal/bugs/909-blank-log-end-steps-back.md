# 909. A lone store steps back when its log's end is blank

Status: fixed
Found by: the tester of stated limits

**How it showed.** A lone node saved 20 commits and was killed. With the commit log's old contents put back, seq 21 reopened as 1, `verify` exited 0, and recovery erased the shard log's copy.

**Cause.** Only later records, or a checkpoint, vouched for a record.

**Fix.** After a batch's record is synced, and before any reply, a lone store syncs its `seq` to a *mark*: a 12-byte file of one of the batch's shards. Whoever reads the log to its end
refuses it if a mark is past the last record, until `salvage`. An open marks the records that it adopts. A mark that fails refuses its batch, and is taken back before the record is voided.

| Option | Why not |
|---|---|
| Refuse when a shard's log runs past the last record | An ordinary torn commit does that too |
| A mark entry in the shard's log | Logs would differ between replicas, and every reader, image and backup would have to skip it |
| A mark past the log's end | The next batch overwrites it before its own is durable |
| One mark file for the store | It is neither a dirty shard's file nor the record |

**Test.** The three tests of `marks::`, `flipped_bits::a_last_record_that_the_disk_has_blanked_is_not_lost`, and `lose/blank-log-end-steps-back`.
Tests that forged a torn record from a saved one now remove its marks too.

**What failed.** Marks first stayed until the close. On a disk of 24 MiB, their blocks kept a full store from refilling, so a checkpoint now also removes them when space is low.

**Cost.** A lone store's commit waits for a second sync, and for a third when none of its batch's shards has a mark yet. Marks are synced one at a time. An open after a crash reads up to one for each shard.
Replicas write none. A commit can still go unnoticed if its record and its mark are both lost.
