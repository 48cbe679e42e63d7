# 467. A run that could not be listed hid a swap from a paused observer

Status: fixed
Found by: a reading of the fixed entries
Last fix tried by: the tester of the store's fixes, who ran it in part

**How it showed.** In the simulator. A directory was swapped for an older copy, whose node had no room to write `runs`. Once history had passed the shown root, the observer said fresh in the other history.

**Cause.** The fix of bug 34 let an open and a checkpoint go on without the list, and left no trace of that.

**Fix.** Such a run is kept in the name of an empty file, `ID-SEQ.run`, which needs no block. Observers read those with the list, and the next run that can write the list takes them in.
A checkpoint that can do neither fails, as its own files would. An open fails too, unless the disk is full, and then leaves it to its first checkpoint.

**Test.** `swaps::a_copy_is_told_from_a_restart_though_its_first_run_had_no_room_to_be_listed`. Its first form failed without a fix.

**What failed.** The first fix set a bit in the length of `watermark`, which needs no inode either. A bit cannot say where the run started, so the next was listed as starting at 0. In one storm
of 1,000 an observer then took a restart for a swap. That was undone. Failing the open for want of an inode would break promise 5.

**Cost.** One more listing when a run is listed, and when an observer meets a new run.

**The root fix.** A node that could make no file, and crashed before its first checkpoint, still left no trace. Format 3 has a [line](../storage/lines.md) in each record, so a run that commits cannot
go unlisted. `runs` and the empty files are gone. `a_copy_is_noticed_though_its_first_run_could_make_no_file_and_crashed` was expected to fail, and passes.
