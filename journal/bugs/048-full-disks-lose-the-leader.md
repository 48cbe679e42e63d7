# 48. Three copies on full disks lost their leader for good

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With one larger disk, or after deletes, followers opened their stores again and again on one entry, and reads stopped. Another
program that kept the disks full did the same.

**Cause.** The leader admitted commits by its own disk alone, and handed over for space to followers that had none. And an election writes, so one
failed write on a disk with no reserve left ended the reads.

**Fix.** Followers report their room with each echo. The leader refuses what neither can take, counting what it has sent since. It hands over for
space only if both have more. A follower of 0.2.0 is taken to have room. A replica also keeps a file of up to 1 MiB, `ballast`, and gives up 16 KiB of
it in each write to a log that finds no space and no reserve. That is enough for dozens of elections, and is made whole again when there is room.

**Test.** `room::one_larger_disk_takes_no_more_than_a_quorum_can` and `a_partition_elects_and_reads_on_disks_that_another_program_keeps_full`: without
the fixes no leader was left. `one_smaller_disk_does_not_stop_puts` guards the other side. The three reproductions hold, `stuck/full-disks-stop-reads`
five times in a row.

**What failed.** The reports alone did not do against another program, which took the reserve between a delete's admission and its write.

**Cost.** One `statvfs` on each follower every 50 ms at most, about 60 bytes in each echo, and one more file. Nothing tells how much room a follower of 0.2.0 has, and
the manual says so.

**An older test changed.** `pace::a_leader_with_a_slow_full_or_failing_disk_gives_way` left the leader 800 KiB. When the timing shifted, its seed
reclaimed 500 KiB of history before any put was refused. The disk was then above its floor, and the leader rightly stayed. It now leaves 400 KiB,
with the same time limit. The case of 800 KiB is a test of its own, `a_leader_whose_disk_is_all_but_full_refuses_nothing_and_pauses_for_under_100_ms`.
It has the old seed and three more. It requires that another node comes to lead, that no commit is refused, and that commits never pause for 100 ms.
Within 100 ms either another node leads, or the leader has freed enough to be above its floor.

The old case passed by its seed. Over 40 seeds, the leader of 5e87bd0 took more than 100 ms in 6, and today's in 7, and some of each had not handed
over after 20 s. With the disk held at 800 KiB, as by another program, both handed over within 11 ms in all 40. That is now
`a_leader_whose_disk_stays_under_its_floor_gives_way_within_100_ms`, which has the old room and the old limit, and those 40 seeds.
