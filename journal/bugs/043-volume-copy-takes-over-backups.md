# 43. A block-level copy passed as its backups' owner

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** A copy of the volume, mounted beside the original, added a backup. The original was then refused, and a restore
gave the copy.

**Cause.** An owner was a directory's inode and time of birth, and a block-level copy keeps both.

**Fix.** A record's trailer notes the device and a hash of the path. A reboot may change the first and a rename the second, so
only a directory with another of both is a copy. The same directory must now be in the same epoch too, so a restore into it needs
`--take-over`, as the manual says.

**Test.** `a_restore_into_the_owner_s_own_directory_must_take_the_place_over`, which fails without the fix. The copy needs real
mounts. Script in CI: lose/volume-copy-takes-over-backups

**What failed.** A clone that is mounted at the original's path, as on a cloned machine, cannot be told from the original after a
move or a reboot: every byte that it can read is the same, or differs only as it does after a reboot. The first of the two to back
up a new commit is therefore accepted, and the other is refused loudly.

The script first unmounted the original to copy it, and failed once beside other tests that use loop devices. Most likely the copy was given the original's
former device number, which passes for a rename. That case is now in the known issue, and the script keeps the original mounted.

**Cost.** A volume that moves to another device and another path at once needs `--take-over` once.

Known issue: A block-level clone of a lone store that is mounted at the original's path, or with its device number, passes as the owner of its backups. If it commits and backs up first, the original is refused until `backup --take-over`. Give a clone another place.

Expected to fail: lose/clone-at-the-same-path-takes-over-backups
