# 949. Slow erasure never ends on a quiet partition

Status: open
Found by: the tester of backups

**Promise:** P221.

**Trigger:** plain use. The guide is followed: `erase`, wait for history, `backup --full`, wait for `--backup-keep`. The partition takes no later commit, as when its only tenant was the one erased. Its schedule keeps running.

**Seen:** 3 of 3 runs. After three times `--backup-keep`, two packs still hold the value, and `restore --seq` brings it back. `backup.md` says that none expires "once backups stop", but the guide makes no such exception.

**Control:** while another group goes on writing, the value goes.

**Cause:** `to_keep` in `crates/backup/src/prune.rs` takes ages from the newest backup's image. `Attempt::repeated` makes no new backup of an unchanged store, so those ages stand still.

**The finder's proposal:** let a scheduled prune use the ages of the node's own snapshot, or note the time that the store has seen pass beside `leases/current`.

**Elsewhere:** `backup prune --keep-within` by hand, on an idle store.

Expected to fail: secure/slow-erasure-never-ends-on-a-quiet-partition
