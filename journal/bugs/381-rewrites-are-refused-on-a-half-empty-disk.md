# 381. Rewrites were refused as `disk_full` on a small disk that was half empty

Status: fixed
Found by: the tester who checked the record against every promise

**How it showed.** `own-work-three` failed in the full check from outside, with seed 90125. Three copies on disks of 128 MiB held 60 MiB, and some puts that rewrote those keys
were refused. Nothing was lost, and puts resumed by themselves. It also showed once on disks of 1 GiB. 5e87bd0 does not show it.

**Cause.** The fix of 47 prices each commit at twice its size, and counts that price until the disk has been looked at again. A put that did not fit was refused at once, also when
only those prices were in its way, or merges were about to make room.

**Fix.** Such a put ends the draft, and goes back to the head of the queue with all behind it. It is judged again every 5 ms. A follower's report now says whether it is still
reclaiming. The prices and the marks are as they were, so nothing is taken that 47 would refuse. Once no put has been taken for 5 s, puts are refused at once until one fits.

**Test.** `full_disk::rewrites` in the simulator's `store` suite. Without the fix, `rewrites_of_half_a_disk_are_all_saved_in_order_however_many_are_in_flight` had a put refused in its
first round. `promise/rewrites-are-refused-on-a-half-empty-disk` had 806 refused in its first round before the fix. With it, none was refused in five runs of about 50 rounds,
nor on a lone node, nor with 78 MiB live and 4,096 in flight. `own-work-three` and `own-work-lone` pass with seed 90125, and the scripts of 47 hold.

**What failed.** At first any short disk counted as reclaiming until its planner had run, even that of a store with no data. `last_room`'s test of full followers then found a delete
waiting behind a put.

**Cost.** On a disk that is short, deletes and empty commits can wait behind a put, for up to 5 s each time. A tester saw a delete wait 6 s on a full disk, and a put of 6 MiB wait 17 s
among four such writers on disks of 128 MiB. From reading, the Rust client may shed commits as `overloaded` meanwhile. Speed was not measured.

The same tester still had up to 1% of puts refused under repeated kills, on disks of 56 MiB with 32 MB live, and none in a run without kills. That was not traced: three more runs showed none, nor did three of 5e87bd0. A store that opens on a short disk
counts as having nothing to reclaim, as it did in 5e87bd0, which may be the cause.
