# 439. `backup` hung on a volume that it did not use

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** `/etc/fstab` named a mount point inside a file system that answered nothing. A backup to another folder still
ran after 20 s. The fix for 340 caused it.

**Cause.** That fix resolves every entry of the table that is not mounted.

**Fix.** Links are followed one at a time, and never into a mounted volume that is off the way to the place.

**Test.** `stuck/backup-waits-for-another-volume` fails without the fix, and exits 0 with it. It needs `/dev/fuse`, so CI does not run
it. `links_are_followed_but_not_through_a_volume_that_may_hang` tests the new function alone.

**Cost.** An entry that names the place's mount point through a link on such a volume was not seen. That is bug 451.
