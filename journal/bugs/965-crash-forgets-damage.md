# 965. Crash forgets damage

Status: open
Found by: the tester of stated limits

**Promise:** P271.

**Trigger:** a node crashes after `status` has shown damage, and before it is noted. The script delays writes by a second. Rare.

**Seen:** 3 of 3. After the restart `status` shows nothing, and the table is still damaged.

**Control:** holds if the crash comes 5 s later.

**Cause:** in crates/store/src/shared/damage.rs, `known_damage` shows findings before `note_suspects` has run.

**The finder's proposal:** let `status` wait briefly for the note, off the network threads, and show the damage anyway if the disk hangs.

**Elsewhere:** by reading, `note_suspects` adds a file to its set before it writes. So a note that fails, as on a full disk, is never tried again.

Expected to fail: promise/crash-forgets-damage
