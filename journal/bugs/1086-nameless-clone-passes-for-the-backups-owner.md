# 1086. A clone with no serial number passes for its backups' owner

Status: fixed
Found by: the review of stated limits, as the rest of [43](043-volume-copy-takes-over-backups.md)

**How it showed.** Under LVM, RAID or a btrfs of several disks, or on a disk with no name, a block-level clone added a backup, and a restore gave the clone.

**Cause.** The lack of a name that differed counted as proof of the same disk.

**Fix.** A lone store's record notes its attachment (boot, device and `diskseq`), its machine's UUID, and the names of all the disks beneath it. No name may differ, and after a new attachment some name must agree.
Otherwise the backup goes to a fork, and no restore chooses. A replica needs none of this, since its partition writes it.

**Test.** Script in CI: lose/clone-on-a-nameless-disk-takes-over-backups, which 0.4.0 fails. Layers and UUIDs have only unit tests, in `hardware.rs`: the kernel at hand has no LVM, RAID or DMI.

**Cost.** A lone store needs `--take-over` after a move to another machine, and after each reboot where no name at all can be read. Its backups go on in the fork meanwhile.

**Not chosen.** To refuse that backup would leave new commits in none. The names first went into `Owner`, which leases compare, so a reboot would have made a holder a stranger to itself.

**What is left.** Names are trusted to be unique: see [the limits](../testing/limits.md#a-perfect-clone-that-backs-up-first). The first backup after the upgrade has nothing to compare, nor has that of a partition which a clone has seeded.
