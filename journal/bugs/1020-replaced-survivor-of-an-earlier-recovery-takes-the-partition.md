# 1020. A replaced survivor of an earlier recovery takes the partition (new with the fixes of 906, 926, 958)

Status: open
Found by: the tester of the fixes of epochs

**Promises:** P71 (old nodes get errors), P174, P1, P30.

**Trigger:** one partition, no catalogue. B and C are down, and A is forced on. A dies. B is mended and forced on. A and C are replaced, the partition is healthy, and a commit is saved. Then A boots. It needs A's random era to be the higher: half of such cases.

**Seen:**
- A killed, then booted (2 of 2): the three healthy members stop serving ("a forced recovery has begun without this node's log"). `cluster status` lists the old A, B, C, and offers `cluster confirm A`. Stopping A does not help, nor does restarting all three. A third `force-recover --accept-data-loss` with A off did, with no loss. **0.4.0 holds** (1 of 1).
- `paused`, where A was only suspended (1 of 1): a new client that is given only the three true members reads the saved key as absent, at the old seq. 0.4.0 gave an error there (1 of 1).

**Control:** A stays off.

**Cause (by reading):** eras of two recoveries that did not know of each other are in random order. `replica/mail.rs` knows that, and ignores the era in a hello from a node in `members.removed`. The map has no such check: A gossips its placement, `map::rank` prefers the higher era, and `brief_replica` -> `note_era` -> `yield_to_era` ends the true history for good. `is_removed` also no longer stops A, since its era is higher than its reporter's.

**Proposal:** a placement names the node that forced its era, and a member whose log has removed that node overrules it. Or draw eras from the clock, so that a later recovery outranks.

Expected to fail: wrong/replaced-survivor-of-an-earlier-recovery-takes-the-partition
