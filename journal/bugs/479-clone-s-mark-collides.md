# 479. A block-level clone that seeds a partition could still take the place over

Status: fixed
Found by: a reading of the fixed entries

**How it showed.** In a test of the comparison alone, a clone at the original's path passed for it on a disk with another name. It was not run on real disks.

**Cause.** A partition inherits a place by its origin, which had 12 bits each for the founder's device, path and disk: see 339. So one disk in 4,095 has the original's mark, and where disks have no names, either of the other two will do. An origin that 0.2.0 made has no marks.

**Fix.** Seats and labels of format 3 hold the founder's device, path and disk as a record does, and the marks are gone. What is left is a perfect clone, whose original
[forks](../backups/backups.md#forks) the place: see 43.

**Test.** `no_clone_on_another_disk_founds_a_partition_that_inherits_the_place`, which was expected to fail, and `the_original_of_a_clone_that_founded_a_partition_forks_the_place`.

**What failed.** Wider marks in the same 64 bits only move the odds to the directory's hash. The founder alone could compare its whole volume, but one backup from another node takes the place.

**Cost.** An older origin is dropped. Its partition needs `--take-over` once if it has yet to make a backup, and a recreation takes its founder's crashed directory for a copy.
