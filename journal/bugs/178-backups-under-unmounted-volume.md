# 178. Backups went under a volume that was not mounted

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** With `--backup-to` a mount point, the node made `partition-N` again on the disk beneath, and reported health.

**Cause.** Each beat made the folder if its parent existed.

**Fix.** A node notes each folder that it has seen with an empty file in its directory, and never makes that one again. It counts
a failure instead, also after a restart.

**Test.** `backups_do_not_go_under_a_volume_that_is_not_mounted`. With the binary of 5e87bd0 no failure is counted.

**The rest.** `backup --to` by hand may not write in the store's directory, and a new node has no mark. Both now refuse to start a
place beneath a mount point that has nothing mounted. They know one from `/etc/fstab`, and from a list in the user's state folder,
to which `backup` adds each other volume that it writes to.

The script used a rename in place of an unmount. That is also how people rotate a folder of backups, which must go on working, so
it now unmounts. It fails with the earlier binary. Script in CI: lose/backup-by-hand-goes-under-an-unmounted-volume

**What failed.** The crate `proc-mounts` gives an error for a line whose device is absent, which is the very line that is needed.

**Cost.** To start a node's place afresh, empty its folder or make it again. `backup` may write one small file in the user's home.
A volume that is in no table and has never had a backup leaves only an empty folder, which nothing can tell from one that is
meant.
