# 43. A block-level copy passed as its backups' owner

Status: partly fixed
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

The rest cannot be fixed. Stop a store, and copy its disk to one that has the same name or none. In one run the original is
mounted again, and in the other the copy. Then one commit and one backup are made. Every byte and every name that the backup can
read is the same in both runs, and the first must be accepted, so the second is too.

**Cost.** A volume that moves to another disk, or to another device and another path at once, needs `--take-over` once.

Known issue: A block-level clone of a lone store passes as the owner of its backups if it has the original's path or device number, and its disk shows the same serial number or none, as under LVM, RAID or a btrfs of several disks. If it commits and backs up first, the original is refused until `backup --take-over`. Give a clone another place.

Expected to fail: lose/clone-on-a-twin-disk-takes-over-backups
