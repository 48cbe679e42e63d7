# 451. `backup` missed an absent volume that `/etc/fstab` names by way of another

Status: fixed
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

A link on a volume that does not answer cannot be read, and at first the backup only warned of that. To refuse every new place would
let one dead volume stop first backups to all others. Now it is refused only if the nearest folder that exists holds no folder, as
a mount point does. A marker that only `backup --create` writes would end the whole kind, but breaks every script's first backup.

Script in CI: lose/backup-misses-a-mount-point-behind-a-silent-volume, which 0.3.0 fails.

**Cost.** A first backup starts a process for each such entry, and waits 5 s if one hangs. Then a place in an empty folder must be made by hand.
