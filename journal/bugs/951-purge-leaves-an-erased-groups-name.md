# 951. Purge leaves an erased groups name

Status: open
Found by: the tester of stated limits

**Promise:** P79, P217.

**Trigger:** a group that once sent a letter is erased and purged. It matters where names are people's.

**Seen:** 3 of 3. The purge exits 0. The name stays in the receiver's table and manifest pages. Deleted keys and lane names did not stay, after `delete`, `delete_range`, `expire` or `erase`.

**Control:** holds with no letter.

**Cause:** `own_key` in crates/groups/src/post.rs puts the sender's name in the receiver's mark, for ever.

**The finder's proposal:** key marks by a hash of the name. It changes the format, and a guessed name can still be tested. Deleting a mark is unsafe while a late courier may run.

**Elsewhere:** `undelivered/` texts, the group's rules, and client names.

Expected to fail: secure/purge-leaves-an-erased-groups-name
