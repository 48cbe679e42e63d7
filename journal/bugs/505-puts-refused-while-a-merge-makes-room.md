# 505. Puts were refused while background work was making room for them

Status: fixed
Found by: the simulator, once an unrelated call had moved its timing

**How it showed.** Rewrites of half a small disk were refused as `disk_full` after waiting 5 ms of their 5 s, in 2 seeds of 40.

**Cause.** Work that is given the disk's last room marked the disk as exhausted, to keep puts from that room. The same mark says that waiting is of no use.

**Fix.** Such work has a mark of its own, which stops puts and lets them wait. Only the planner says that reclaiming has no more to give.

**Test.** `full_disk::rewrites::rewrites_of_half_a_disk_are_all_saved_in_order_however_many_are_in_flight`, unchanged. With the fix, 80 seeds of 80 pass.

**What failed.** Letting puts wait only while room is booked or files are dead left 1 seed of 120, which fell between two such jobs.
