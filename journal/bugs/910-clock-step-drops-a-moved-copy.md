# 910. A clock step drops a moved copy that no backup has

Status: fixed
Found by: the tester of stress

**How it showed.** A move's target was backed up while its clock was ahead, and its backups then failed. The source dropped its copy, so the group was gone once the target was lost.

**Cause.** `Service::backed_up` worked a `seq` out from the last backup's wall time.

**Fix.** It takes that backup's own `seq`, in the same store and epoch. A lone node counts only backups that it has made since it started, since on an old disk the lease's `seq`s name other commits.

**Test.** lose/clock-step-drops-a-moved-copy. The two `a_moved_copy_stays_until_` tests cover the waits for a backup and for every replica.

**Cost.** Not measured.
