# 988. Salvage keeps commits that it cannot read

Status: fixed
Found by: the tester of one store

**How it showed.** After a power loss, a record was garbled whose copies the manifest still relied on. `salvage` offered the very last `seq` and exited with 0. Then up to 64 of 256 shards could not be read at all.

**Cause.** It skipped that record, and never checked that the logs had its parts.

**Fix.** It reads each unsynced log with its copies. A shard with a gap goes back to its last entry before that, and the root is computed anew. The command names each such shard and `seq` before the operator accepts. Clients with later commits lose their receipts, so no retry hears that a lost commit was saved.

**Test.** `a_salvage_takes_each_shard_that_lost_a_copy_back_to_a_state_that_it_had`.

**Cost.** In this case a commit over several shards can be kept in part.

**Wrong guess.** That the whole store could go back to before the record. Other shards' tables already hold later commits, and the manifest from before them may be gone.
