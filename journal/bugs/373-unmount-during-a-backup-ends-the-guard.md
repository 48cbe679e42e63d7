# 373. A volume that was unmounted during a backup let later ones go to the disk beneath

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The place was the mount point itself. The interrupted backup failed, but left `packs` beneath, so the next one took that for a place that was meant, and exited 0.

**Cause.** Each write made its directory by path, in whatever folder that then led to.

**Fix.** A place notes its folder's device and inode when it is opened, and makes no directory in any other.

**Test.** `folder::tests::nothing_is_made_in_a_folder_that_has_taken_the_places_path` wrote there without the fix. The tester's script holds.

**Cost.** One more look at the directory for each object that is written.
