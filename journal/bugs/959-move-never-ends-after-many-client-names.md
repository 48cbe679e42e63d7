# 959. Move never ends after many client names

Status: open
Found by: the tester of moves

**Promise:** P118. By reading, also P137.

**Trigger:** plain use. Each of 200,000 commits has its own client name and `since`, as with one name for each request. The group is then idle, with one key.

**Seen:** `cluster move` gives up after 30 s with "no progress", in 3 of 3 runs that gave a verdict. With 300,000 names, the target made about 2,000 commits meanwhile.

**Control:** with 100 names it moves, 2 of 2.

**Cause, by reading:** `Clients::hand_over` (`tree/src/catalog/handover.rs`) ignores `after` for traces, so every round sends them all again. `Mover::seal` (`groups/src/mover.rs`) waits for a round under 20 ms, or ten of at most two commits. Neither comes. `Pipeline::prepare` drops `since` in groups, so following the manual does not help.

**The finder's proposal:** hand over only new traces. Seal once rounds stop shrinking.

**Elsewhere:** traces belong to the whole copy, so its other groups, splits, balancing and `retire` should stick too.

Expected to fail: stuck/move-never-ends-after-many-client-names
