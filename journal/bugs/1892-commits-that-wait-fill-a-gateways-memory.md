# 1892. Commits that wait for a dead partition fill a gateway's memory

Status: fixed
Found by: a second reader of the fixes of 1874 and 1878

**How it showed.** A service sends 70 commits of 1 MiB for a dead partition to a gateway of 128 MiB, and gives each up. Another caller's commit of 1 MiB to a healthy group gets 429. With the default memory, it takes 70 more under the same name to a healthy range (`named`). There, small commits and reads still passed. 0.6.0 fails both too.

**Cause.** A commit holds its room in the gateway until it ends, even if its caller has gone. Each range's queue has its own bound, which ignores `--memory` and the other queues. Together they can take all the room that large requests may use.

**Fix.** The gateway counts what each range's commits hold, apart from those that wait for their name. Such a queue grows only while it holds less than the room has left, as in a switch's shared buffer. So it needs no clock, and no knowledge of which partitions are dead.

**Test.** `shares::stuck_queues_leave_room_for_another_and_give_all_back`. The script holds, with `named` and its control.

**Cost.** Two locks for each commit. One range's commits can use half of the room, not all of it.
