# 1163. A move to a slow target never ends beside steady callers

Status: fixed
Found by: CI, in the setup of `stuck/retry-is-told-moved-by-its-groups-owner`

**How it showed.** The move of a group of one key ran for minutes while its target was starved. With syncs of 100 ms and 4,000 new client names a second, it had not ended after 40 s.

**Cause.** The source was sealed only after a round of under 20 ms, or ten in a row of at most two commits. Callers that fill a third commit in each round prevent both, whether the target keeps pace or falls behind.
The starved target fell behind: its rounds took 4, 8 and 28 s, and its profile was flat.

**Fix.** The source is also sealed after a heavy round that was no lighter and no shorter than the last. What is left must take under 5 s (1196).

**What failed.** To seal whatever was left ended the first script's moves, with pauses of up to 11 s. But it also stopped a group for 39 s after a burst (1196).

**Test.** `interrupted::a_move_ends_though_its_target_never_gains_on_the_callers`.

**The script was wrong too.** It used a new name for each commit, on nodes of 32 MiB. With the fix one run reached 90,360 names, and its first receipts were rightly forgotten. Past about 550,000 such a node takes no new name,
which probably was its one "the group is not served". A caller now keeps its name until it times out. With bug 1048 put back, it failed 8 runs of 8. Callers that only rested between names caught that in 4 of 8.

**Cost.** Such a move's pause is one more round. It was 1 to 2 s with syncs of 100 ms.

**Not built.** A brake on the callers at the source would shorten that pause. It would also hasten the copy of a large range whose callers outrun its target, which still slows with every page (1200).
