# 988. Salvage keeps commits that it cannot read, or only in part

Status: fixed
Found by: the tester of one store

**How it showed.** After a power loss, a record was garbled whose copies the manifest still relied on. `salvage` offered the very last `seq` and exited with 0. Then up to 64 of 256 shards could not be read at all.

**Cause.** Checkpoints in quick succession left logs unsynced, and a store cannot go back past its manifest: other shards' tables already hold later commits.

**What failed.** The first fix took each shard with a gap back by itself. In `wrong/salvage-keeps-a-commit-in-part`, 4,030 of 10,000 commits then lacked a part. It did the same for a gap after the checkpoint, where it had no need to.

**Fix.** A lone store's checkpoint syncs every log that it covers, so the loss of a covered record costs only history. Replicas still defer, since they are never salvaged. For a gap after the checkpoint, the whole store goes back to before that commit.

A directory that 0.4.0 or earlier left in a crash can still have the first kind of gap. `salvage` refuses it without `--accept-partial-commits`, and names the shards. Clients with later commits then lose their receipts, so no retry hears that a lost commit was saved.

**Test.** That script, and in `store/unsynced.rs`: `a_lone_stores_manifest_relies_on_no_record_that_it_covers`, `a_salvage_ends_before_a_commit_that_has_lost_a_part_since_the_checkpoint` and `a_salvage_takes_each_shard_that_lost_a_copy_back_to_a_state_that_it_had`.

**Cost.** A lone store whose checkpoints are under 7.5 s apart gives up the gain of [deferred syncs](../storage/fewer-bytes.md), measured there as 1.8 bytes written to logs for each committed, against 2.8. It was not measured again. `Options::defers_log_syncs` keeps that path for the tests of one store.

**Not built.** Keeping an older manifest to go back to. It would hold the tables of four checkpoints, and lose more commits.
