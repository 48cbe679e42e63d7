# 178. Backups went under a volume that was not mounted

Status: partly fixed
Found by: the tester of the operator's tools

**How it showed.** With `--backup-to` a mount point, the node made `partition-N` again on the disk beneath, and reported health.

**Cause.** Each beat made the folder if its parent existed.

**Fix.** A node notes each folder that it has seen with an empty file in its directory, and never makes that one again. It counts
a failure instead, also after a restart.

**Test.** `backups_do_not_go_under_a_volume_that_is_not_mounted`. With the binary of 5e87bd0 no failure is counted.

**Cost.** To start a place afresh, empty its folder or make it again. A node that has never seen the folder cannot tell, so the
manual says to name a folder inside the volume.

Known issue: `backup --to` by hand, and a node that has never seen its place, start a new place under a volume that is not mounted. The command only reads the store's directory, so it can remember nothing, and it is meant to make a missing folder. Check the mount first, and give nodes a folder inside the volume.

Expected to fail: lose/backup-by-hand-goes-under-an-unmounted-volume
