# 1775. One large commit of a moving group stops the whole target partition

Status: fixed
Found by: the tester of the pool

**Trigger.** No fault. While a group moves, one of its commits clears a prefix and puts a key in each of 40,000 lanes. The source saves it in 0.4 s.

**How it showed.** 4 of 4. The target's leader spins, and is replaced. The next leader resumes the move, and spins too. The partition has no quorum, and its other groups wait 15 to over 30 s. With 20,000 lanes they waited 6.7 s, and with 10,000 1.1 s. The control commits before the move, and holds.

**Cause.** Two. `Commit::replay` compared each put with every later range delete. And the mover called it on the thread that drives replication, as all of a node's own work ran there.

**Fix.** The ranges are kept in a sorted set. Movers, couriers, timers, rules, the controller, the scrub's loop and the metrics' page now run on [threads of their own](../groups/chores.md), and so do the pool's calls from other nodes.

**Test.** `a_replay_of_many_range_deletes_and_puts_ends` and a comparison with the plain rule, in `crates/types/src/moves.rs`. In a build with assertions, each call of the pool asserts which thread it is on, so every test of a pool fails if such work returns to replication's. `stuck/one-commit-in-a-move-stops-its-target` holds, with a longest wait of 0.1 s.

**Cost.** One more thread for each eight cores. A call between partitions changes threads twice more at each end. Callers' commits and reads take the same path as before.
