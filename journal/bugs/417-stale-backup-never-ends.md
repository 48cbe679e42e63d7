# 417. `backup --allow-stale` never ended beside a fast schedule

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A paused replica's backup into the place of a schedule of 1 s still ran after 40 s. Release 0.2.0 exits 1.

**Cause.** An earlier fix gives the store 2 s to reach the place's newest backup. It did so again for each newer one.

**Fix.** After one wait in vain it goes on to the refusal. A full backup that does catch up, and is behind again, waits 20 times
at most.

**Test.** `a_directory_that_stands_still_is_refused_though_the_place_goes_on`, which without the fix waits until the test cuts it
off. The tester's script exits 0.

**Cost.** None.
