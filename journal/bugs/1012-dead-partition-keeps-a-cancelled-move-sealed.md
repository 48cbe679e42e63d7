# 1012. Dead partition keeps a cancelled move sealed

Status: open
Found by: the tester of the record

**Promises:** P126, P125, P72.

**Trigger:** partition 0 has lingering seals of moves to partition 2, which hangs. A move from 0 to healthy 1 is cancelled as it is sealed (`--fsync-delay` widens that).

**Seen (3 of 3):** with eleven such seals, a read of the group fails after 20 s. With four, it took 9 s (once). **Control** (2 lives): 0 s.

**Cause:** `Pool::thaw` (groups/src/keeper.rs) asks each seal's target in turn, also for seals long taken, at 5 s for each silent node.

Expected to fail: stuck/dead-partition-keeps-a-cancelled-move-sealed
