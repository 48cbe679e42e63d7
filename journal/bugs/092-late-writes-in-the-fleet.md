# 92. Five nodes of 900 wrote 38 s after the load

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** The rig's check of rest failed on 900 machines of one core. Nothing recorded which files were written.

**Cause.** The rig showed it on one machine once all three nodes shared one core, with the rig's own limits: in one run of 5e87bd0, and in one of two
runs of later code. The late writes were to the logs. An idle store gives back the space that each of its 4,096 logs has booked, and did so one file
after another. Each takes a `ftruncate`, which can wait for the disk, and in a failing run about 30 were done each second. That work also held the
checkpointer's turn, so no checkpoint came for 42 s either, against the promised 10. The nodes wrote 0.8 to 7 MB in the rig's window. The 900
machines recorded no files, so that they had this cause is inferred, from the like amounts.

**Fix.** More than 64 logs are left to 16 jobs of their own, which no checkpoint waits for.

**Test.** `many_logs_give_their_space_back_at_once_and_hold_up_no_checkpoint` in `crates/store`: without the fix a second log never began.
`promise/slow-discards-delay-rest` makes each `ftruncate` take 15 ms. Before the fix 1,503 logs were still booked after 43 s, and 1.3 MB was written
in the window. Now none are, and nothing is. In two more runs of the rig on one core the last writes were at second 5, and with a kill at second 19.
That second run skipped two of its faults, since the starved partition was not healthy in time.

**What failed.** Four runs with a core for each node showed nothing, and the guess was a late catch-up. `promise/starved-nodes-write-at-rest` never
failed, perhaps because its 15 s of load end before space is booked.

**Cost.** Up to 16 truncations at once on an idle store. They stop at the next commit. A close still gives the space back one file at a time.
