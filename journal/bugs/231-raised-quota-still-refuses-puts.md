# 231. A partition that had met its quotas refused puts after they were raised

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** With 3 GiB free again, each put was refused for the other copies' disks. The fixes of bugs 50 and 48 caused it
together, and no release had it.

**Cause.** A follower tried for its reserve only when an entry came, and its leader sent none while it reported no room.

**Fix.** A replica that was denied its reserve tries for it every second.

**Test.** `full_disk::last_room::a_follower_that_gets_no_entries_finds_out_that_its_quota_was_raised` failed without the fix.
`stuck/raised-quota-still-refuses-puts` holds: puts were taken after 1 s.

**Cost.** A replica at its quota makes one failing allocation a second, also at rest.
