# 942. New partition backs up in plain text

Status: open
Found by: the tester of backups

**Promise:** P245, P243.

**Trigger:** one mistake that the promise covers. A partition is added whose nodes lack `--backup-key`, or have another key, such as the one from before a `rekey`. Balancing then moves groups there.

**Seen:** 3 of 3 runs. `partition-1` holds the group's values in plain text. `cluster status --check` passes. `cluster restore` fails for the whole cluster, with the key and without it. With another key (`wrong`, 1 of 1) the backups count as made, though the destination's key cannot open them.

**Control:** holds.

**Cause:** `Place::prepare_key` in `crates/backup/src/key.rs` decides for each `partition-N` alone. Nothing marks the destination above it.

**The finder's proposal:** before a partition's first backup, `opening::open` should require that its key, or lack of one, matches a mark in the destination or a sibling's `keys`.

**Elsewhere:** at a cluster's first backup, whichever of three nodes takes the lease decides. `rekey` skips a plain partition in silence.

Expected to fail: secure/new-partition-backs-up-in-plain-text
