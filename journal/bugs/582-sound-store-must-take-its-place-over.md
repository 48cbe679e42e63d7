# 582. A sound store that cannot show its descent must take its own place over

Status: open
Found by: a tester

**How it shows.** History no longer reaches the last backup, as after a purge, and that backup is of an earlier release or over 65,536 lines ago. Later backups go to `fork-N`.
Prunes, `cluster restore` and a `restore` with no `--backup` refuse until a `--take-over`. Nothing is lost.

**Cause.** Nothing is left that tells this store from one that was rolled back: see [the proof](../testing/limits.md#a-store-that-has-forgotten-the-line-of-its-last-backup).

| Option | Why not |
|---|---|
| Accept it | A rollback would join the place in silence |
| Refuse the backup, and leave no note | New commits would be in no backup, and a restore would give the old root, or a clone's, with no word |
| Have a purge wait for a schedule's backup | Not built. A store does not know the places of backups by hand |

**Partly fixed.** A store remembers 65,536 lines, from 1,024, and only one that has had that many pays the megabyte.

**Tried and taken back.** Judging a backup of an earlier release as that release did, with a warning, let [405](405-rollback-passes-once-dates-are-thinned.md) happen once more in each place. A refusal loses nothing.

**Test.** `a_sound_store_goes_on_in_its_place_whatever_it_has_forgotten` is expected to fail. Also `a_sound_store_goes_on_in_its_place_after_a_purge_and_a_thousand_restarts` and `wrong/unknown-descent-is-called-a-fork`.
`a_store_that_cannot_show_its_descent_is_not_said_to_have_parted` now takes the first line out of the manifest, in place of 1,025 opens.
