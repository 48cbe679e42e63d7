# 915. Recreations in turn keep the older copy

Status: open
Found by: the tester of stress

**Promise:** P177.

**Trigger:** a group has moved, and was written at its new place. Both partitions are lost, and are recreated in turn from their backups.

**Seen (3 of 3):** the key has its old value, though the second partition's backup has the new one.

**Control (2 of 2):** it has the new value.

**Cause, by reading:** `Pool::reconcile` in `crates/groups/src/reconcile.rs` asks only those that the catalogue last listed for a range. The first partition revives its old copy, and `decide` keeps that over the later one.

**The finder's proposal:** revive no copy while a store that may have a later one has not answered. Rank copies by the tenure that they had before any revival.

Expected to fail: lose/recreations-in-turn-keep-the-older-copy
