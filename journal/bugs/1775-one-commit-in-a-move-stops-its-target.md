# 1775. One large commit of a moving group stops the whole target partition

Status: open
Found by: the tester of the pool

**Trigger.** No fault. While a group moves, one of its commits clears a prefix and puts a key in each of 40,000 lanes. The source saves it in 0.4 s.

**How it showed.** 4 of 4. The target's leader spins, and is replaced. The next leader resumes the move, and spins too. The partition has no quorum, and its other groups wait 15 to over 30 s. With 20,000 lanes they waited 6.7 s, and with 10,000 1.1 s. The control commits before the move, and holds.

**Cause.** Nearly sure, from the code and the times. `Commit::replay` in `crates/types/src/moves.rs` compares each put with every later range delete. `Mover::follow_to` in `crates/groups/src/mover.rs` calls it on the `network` thread, which also runs replication. That thread was at 100% on two nodes.

**Fix** (not tried). Keep the ranges sorted. Run the mover off that thread.

**Elsewhere.** Couriers and the controller share that thread too.

**Test.** `stuck/one-commit-in-a-move-stops-its-target`, which is expected to fail.
