# 43. A block-level copy passed as its backups' owner

Status: fixed
Found by: the review of 5e87bd0
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** A copy of the volume, mounted beside the original, added a backup. The original was then refused, and a restore
gave the copy.

**Cause.** An owner was a directory's inode and time of birth, and a block-level copy keeps both.

**Fix.** A record's trailer notes the device and a hash of the path. A reboot may change the first and a rename the second, so
only a directory with another of both is a copy. The same directory must now be in the same epoch too, so a restore into it needs
`--take-over`, as the manual says.

**Test.** `a_restore_into_the_owner_s_own_directory_must_take_the_place_over`, which fails without the fix. The copy needs real
mounts. Script in CI: lose/volume-copy-takes-over-backups

A clone at the original's path still passed, so a record now also notes the disk's serial number, or a loop device's file. Another
one makes the directory a copy. That was run on loop devices only, where the script fails without it. Script in CI:
lose/clone-at-the-same-path-takes-over-backups

Files on btrfs do not give their device, so it is found by the mount's source if the file system has only one. That script failed on btrfs without this.

**What failed.** The first script unmounted the original to copy it, and failed once beside other tests that use loop devices.
Most likely the copy was given the original's former device number, which passed for a rename. The script now keeps the original
mounted.

LVM and RAID have names of their own, in `dm/uuid` and `md/uuid`, and a clone of the whole disk keeps them. They would tell only a copy to a new volume. That was not built: the kernel at hand has neither driver, and a name that
proved unsteady would stop the real owner's backups. The disks under such a volume, or a btrfs of several, change while it stays the same.

A clone on a disk of the same name, or none, must be accepted: see [the limits](../testing/limits.md#a-perfect-clone-that-backs-up-first). But the original's next backup shows that there are two,
and from then on [no restore chooses](../backups/backups.md#forks). The tests are in `forks.rs`. 0.3.0 fails each of these scripts in CI: lose/clone-on-a-twin-disk-takes-over-backups,
lose/schedule-believes-a-clone and lose/cluster-restore-chooses-a-fork.

**Cost.** A volume that moves to another disk, or to another device and another path at once, needs `--take-over` once.
