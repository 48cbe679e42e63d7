# 384. A file that could not be opened was no damage

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of the store's fixes, who only read it

**How it showed.** One bit flipped in a table's inode, on ext4. Reads of that shard failed while its node led, no repair began, and the status said healthy. With a log, the node did not start.

**Cause.** Only a failed read of an open file counted as damage.

**Fix.** An open or a `stat` of a shard's table or log counts too, if it keeps failing as a bad medium does while its directory works. An open and a fetch bear with a file that has no size
and cannot be removed. Such a log takes no more appends. It cannot be replaced either, so a fetch that would need its name is refused before it changes anything, and asks for `compact`.

**Test.** `unreadable::a_shard_file_with_a_bad_inode_is_damage_and_the_other_shards_go_on` in the simulator's `store` suite, and `a_table_with_a_bad_inode_is_repaired` and
`a_log_with_a_bad_inode_is_repaired_once_the_peers_have_flushed_theirs` in the cluster's, fail without the fix. The tester's script holds.

**What failed.** The same for a manifest or a segment was weighed and not built. Each reclaim must remove the old ones before it frees anything else, so the repaired node would fill its disk.

**Cost.** The dead file stays, with a warning at each try to remove it, and a purge of that copy fails. Both end with a check of the file system.

**Under a running store.** In the simulator, a log's inode went bad under a running lone store. Checkpoints failed from then on, and in the end puts to another shard were refused too. They could not cut a refused commit off that log,
nor sync its carried parts. Such a cut now stays owed and holds up no manifest, and a checkpoint that meets an unreadable log has its shard flushed from memory.
`unreadable::a_log_whose_inode_goes_bad_under_a_running_store_stops_no_other_shard` was the expected failure. It was not run on a real file system.

**Manifests and segments.** A manifest or a file of pages with a bad inode is now read from [its twin](../storage/twins.md), and left when its generation goes. A segment with one is damage,
which a replica repairs and `salvage` passes. Three tests named `*bad_inode*` fail without that. None was run on a real file system.

**History.** An old segment with a bad inode kept all later history from expiring, since it could be neither sized nor removed. History now passes it as it does a pinned one, behind a marked gap.
`unreadable::history_expires_past_a_segment_with_a_bad_inode` was the expected failure. It was not run on a real file system.

**What is left.** A shard's log with a bad inode is repaired only after its peers have flushed that shard, which the refusal asks for with `compact`.
