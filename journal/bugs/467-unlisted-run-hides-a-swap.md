# 467. A run that could not be listed hid a swap from a paused observer

Status: fixed
Found by: a reading of the fixed entries

**How it showed.** In the simulator. A directory was swapped for an older copy, whose node had no room to write `runs`. Once history had passed the shown root, the observer said fresh in the other history.

**Cause.** The fix of bug 34 let an open and a checkpoint go on without the list, and left no trace of that.

**Fix.** Such a run sets a third bit in the length of `watermark`, which needs no room, and syncs it. While it is set, an observer that does not know the run goes by history alone, or says `unreadable`. The run clears it once it is listed.
If it ends first, the next is listed as if it had started at 0. An open that cannot list a crashed run also keeps it for the next checkpoint now.

**Test.** `swaps::a_copy_is_noticed_though_its_first_run_had_no_room_to_be_listed` fails without the fix. `a_restart_is_not_taken_for_a_swap_once_there_is_room_to_list_it` guards the other side.

**What failed.** Failing the checkpoint was weighed. It would stop the work that frees the disk, and miss a run that crashes before its first checkpoint.

**Cost.** Two syncs at each checkpoint while the list cannot be written. After a run that ended unlisted, an observer that sleeps until history has passed its root says `replaced`, even if nothing was swapped.
