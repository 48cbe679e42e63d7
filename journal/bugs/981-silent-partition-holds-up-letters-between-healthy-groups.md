# 981. Silent partition holds up letters between healthy groups

Status: open
Found by: the tester of the record

**P112, P72:** a letter waits for a partition that has neither its sender nor its receiver.

**Trigger:** one partition goes silent, as when paused or cut off, while over 256 pairs of groups have letters for it. That is ordinary in a busy pool.

**Seen (3 of 3):** with 600 such pairs, a letter between two groups of the healthy partition took 23 s. It did arrive. **Control** (that partition is killed, so calls fail at once): 0.03 s, 2 of 2.

**Cause:** `deliver` (`server/src/pool/post.rs`) has one queue and 256 couriers for all receivers. Each call to a silent partition holds one for 3 × 5 s (`Links::call`). `Courier::deliver` (`groups/src/post.rs`) starts no pause when `hand_over` fails, so a second wave waits in `find`.

**The finder's proposal:** bound the couriers for each receiving partition. Pause a partition at its first failure, and probe it with one call.

**Elsewhere, by reading:** a receiver that answers reads but hangs on commits is never paused. `Pool::thaw` asks its targets in turn.

Expected to fail: promise/silent-partition-holds-up-letters-between-healthy-groups
