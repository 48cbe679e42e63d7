# 451. `backup` missed an absent volume that `/etc/fstab` names by way of another

Status: partly fixed
Found by: the tester of the latest fixes
Last fix tried by: the tester of the clients' and backups' fixes, who ran it

**How it showed.** In 5 of the tester's 14 layouts of links, a first backup went to the disk beneath a volume that was not
mounted, and exited 0. The fix for 439 caused it. Release 0.2.0 has no such guard, and fails the script too.

**Cause.** That fix follows no entry into a mounted volume that is off the way to the place, since that volume may hang. The way
is known only by the path as given and by its end, so a link or `..` in between is missed too.

**Fix.** Each such entry is resolved by a process of its own, `realpath -m`, and all of them have 5 s. The table is now read only
where it can decide something, which is never for a place that holds backups.

**Test.** The script has five layouts of its own, not the tester's. All were missed without the fix, and none with it. The script of
439 still exits 0, also with its new `taken`, where the dead volume's server has read the request.

Script in CI: lose/backup-misses-a-mount-point-behind-another-volume

**What failed.** A thread for each entry was the first plan, and was not built. No signal ends the wait for a request that a FUSE
server has read, so the backup's process could not have exited, which is 439 again.

**What is left.** A link on a volume that does not answer cannot be read. To refuse every new place for it would let one dead volume
stop first backups to all others. A system whose `realpath` is missing, or has no `-m`, is treated alike. The backup warns in both cases.

**Cost.** A first backup starts a process for each such entry, and waits 5 s if one hangs.

Known issue: If `/etc/fstab` names a backup volume's mount point by way of another volume, and that one does not answer in 5 s or there is no `realpath -m`, a first backup cannot see that its volume is absent. It warns, and goes to the disk beneath. Give the mount point's real path there.

Expected to fail: lose/backup-misses-a-mount-point-behind-a-silent-volume
