# 582. A sound store that cannot show its descent must take its own place over

Status: open
Found by: a tester

**How it shows.** History no longer reaches the last backup, as after a purge, and that backup is of an earlier release or over 1,024 lines ago. Later backups go to `fork-N`.
Prunes, `cluster restore` and a `restore` with no `--backup` refuse until a `--take-over`. Nothing is lost.

**Cause.** Nothing is left that tells this store from one that was rolled back.

| Option | Why not |
|---|---|
| Accept it | A rollback would join the place in silence |
| Refuse the backup, and leave no note | New commits would be in no backup, and a restore would give the old root, or a clone's, with no word |
| Have a purge wait for a schedule's backup | Not built. A store does not know the places of backups by hand |

**Test.** `a_sound_store_goes_on_in_its_place_whatever_it_has_forgotten`, which is expected to fail.
