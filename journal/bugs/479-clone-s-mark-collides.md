# 479. A block-level clone that seeds a partition can still take the place over

Status: open
Found by: a reading of the fixed entries

**How it showed.** In a test of the comparison alone, a clone at the original's path passed for it on a disk with another name. It was not run on real disks.

**Cause.** A partition inherits a place by its origin, which has 12 bits each for the founder's device, path and disk: see 339. So one disk in 4,095 has the original's mark, and where disks have no names, either of the other two will do. An origin that 0.2.0 made has no marks.

**What failed.** No fix was built, since neither way that was weighed ends it. The origin's 64 bits must name the directory by themselves, for records of 0.2.0 have no volume, and must let the device, the path
or the disk's name be unknown or other. Wider marks only move the odds to the directory's hash. The founder could compare its whole volume, but the partition's other nodes have only the origin, and one backup of
theirs takes the place. More room needs another format of seats and labels.

Known issue: If a block-level clone of a lone store seeds a partition, that may inherit the original's backups, by a chance of up to one in 2,000, and always if 0.2.0 founded it. The original is then refused until `backup --take-over`. Give a clone another place.

Expected to fail: crates/backup/src/line.rs::no_clone_on_another_disk_founds_a_partition_that_inherits_the_place
