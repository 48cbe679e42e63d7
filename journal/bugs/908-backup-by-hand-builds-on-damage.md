# 908. Backup by hand builds on damage

Status: open
Found by: the tester of stated limits

**Promise:** P81.

**Trigger:** four bytes of an earlier backup's pack go wrong, and backups are made by hand.

**Seen:** 3 of 3. A new backup of the sound store exits 0, and cannot be restored.

**Control:** holds with no damage.

**Cause:** crates/backup/src/held.rs (`chunks_of`) offers chunks for reuse whose bytes nobody has read.

**The finder's proposal:** by default read back the chunks that a backup by hand reuses, and copy bad ones again. It costs a full read, so offer a flag that skips it.

**Elsewhere:** a schedule does the same for up to `--backup-keep`, and never reads back history.

Expected to fail: lose/backup-by-hand-builds-on-damage
