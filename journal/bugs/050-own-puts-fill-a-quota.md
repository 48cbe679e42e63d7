# 50. Under a quota, the store's own puts filled it for good

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** On a btrfs qgroup of 200 MiB, deletes and checkpoints failed for good once puts had reached it.

**Cause.** A put's failing write was given the reserve. Puts went on although the reserve could not be made again, since the free
space looked ample.

**Fix.** If the disk shows room and denies it to the reserve and a margin, it counts as full: puts stop, and reclaiming hurries.
The reserve is tried again at most once a second, when commits come.

**Test.** `full_disk::last_room::puts_that_reach_a_quota_leave_the_reserve_to_deletes`. On the old code the puts took the reserve.
`stuck/own-puts-fill-a-quota-for-good` holds.

**What failed.** At first a follower tried only when an entry came, and its leader sent none while it reported no room. A replica now
tries every second (`full_disk::last_room::a_follower_that_gets_no_entries_finds_out_that_its_quota_was_raised`).

**Cost.** The puts that are in flight when the quota is met still take their bytes from the reserve.
