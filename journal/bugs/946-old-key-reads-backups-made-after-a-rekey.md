# 946. Old key reads backups made after a rekey

Status: open
Found by: the tester of stated limits

**Promise:** P247; the manual states the limit.

**Trigger:** the key is changed, and an old copy of the destination's key objects remains, as in a mirror or a bucket with versions.

**Seen:** 3 of 3. The old key alone restores a value that was saved after the change.

**Control:** holds with no old copy.

**Cause:** `rekey` in crates/backup/src/key.rs wraps the same data key again.

**The finder's proposal:** draw a new data key for later objects, and keep the earlier ones wrapped beside it. Objects then name their key, which changes the format. Nothing is copied.

**Elsewhere:** the nodes must take up the new data key too.

Expected to fail: secure/old-key-reads-backups-made-after-a-rekey
