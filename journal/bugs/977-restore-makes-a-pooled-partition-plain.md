# 977. Restore makes a pooled partition plain

Status: open
Found by: the tester of backups

**Promise:** P253, P255, P257.

**Trigger:** plain use. A pool is restored with `--at` a time before one partition was added, or before that one's first backup. The command demands machines for it, and `--accept-data-loss`, and says that it "starts empty".

**Seen:** 3 of 3 runs. The restore exits 0, and `cluster status --check` passes. But that partition is plain. It takes no move, and `cluster retire` refuses it too, so its machines can be neither used nor removed. Its plain backups then hide the pooled ones from `dump --from --at`: see `group-dump-to-a-time-gives-the-copy-it-left`.

**Control:** a time after the partition was added holds.

**Cause:** `init_as` in `crates/cli/src/admin/init.rs` takes `are_pooled` from `topology.groups`, which a restore never sets.

**The finder's proposal:** record in the map whether each partition is pooled, or take it, and the shard count, from that partition's later backups.

**Elsewhere:** `add-partition --recreate P --accept-data-loss` without `--groups` takes `are_pooled` from the flag too.

Expected to fail: promise/restore-makes-a-pooled-partition-plain
