# 902. Group recipe erases a group with no backup

Status: open
Found by: the tester of stated limits

**Promise:** P250, P76.

**Trigger:** restore.md's `dump --from && erase && load`, for a group that is newer than the backup. By reading, also a mistyped name in the dump, or too early an `--at`.

**Seen:** 3 of 3. All three commands exit 0. The live group is empty, and no backup has it. With `typo`, 2 of 2: a group that never existed dumps with exit 0.

**Control:** holds if the backup has the group.

**Cause:** `find` in crates/cli/src/groups/saved.rs looks only for the range. `of_backups` in dump.rs accepts no keys.

**The finder's proposal:** `dump --from` fails if the group has no key, unless `--allow-empty` is given. The recipe should also dump the live group before it erases.

**Elsewhere:** the recipe erases before `load` has checked the dump.

Expected to fail: lose/group-recipe-erases-a-group-with-no-backup
