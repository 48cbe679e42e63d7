# 1077. Another program gets the whole reserve

Status: fixed
Found by: the review of what got weaker in 0.4.0

**How it showed.** `a_full_disk_refuses_commits_and_all_else_goes_on` had been made to pause the node while the disk filled. Without the pause, the first delete was refused in 2 of 430 runs.

**Cause.** A flush, a checkpoint or an open on a nearly full disk removed the whole reserve, and the program that was still writing took it. So did the first delete, which left nothing for the second.

**Fix.** The reserve shrinks only by what a write lacks. Work other than commits cannot take its last quarter. The pause is gone.

**Test.** `nor_when_the_disk_fills_before_a_flush_a_checkpoint_or_a_restart` and `nor_does_one_delete_hand_it_the_room_of_the_next`, in `full_disk::last_room`.

**Cost.** A truncation for each draw, on a full disk only.

**What is left.** A program that goes on taking every freed block uses up any reserve in the end: see [limits](../testing/limits.md) and [the design](../storage/reserve.md).
