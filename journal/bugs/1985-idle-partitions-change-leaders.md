# 1985. Idle partitions changed leaders on crowded hosts

Status: fixed
Found by: the run of the fleet on 0.6.0, with up to four changes a minute

**How it showed.** A pool gets only empty commits, while one node after another is paused for 100 ms in 250. Release 0.6.0 had 2 and 4 elections in 40 s, since the leader "answers far more slowly than its followers".
With programs that crowd all nodes alike it had none.

**Cause.** By reading, the controller's rounds counted as use of a partition, so an idle one was examined.

**Fix.** None was needed by the time that it had a script: [the nodes' own upkeep is no longer use](../replication/light-partitions.md#use). There were no elections in 2 of 2 runs.

**Test.** `stuck/idle-partitions-change-leaders`, and `a_sound_partition_sends_few_probes_and_an_idle_one_none` in the simulation.

**Cost.** None. A partition that is in use still leaves such a machine, as the manual promises. That is lead 1957.
