# 1817. A few clients with a lossy link depose sound leaders again and again

Status: open
Found by: the tester of crowds

**Trigger.** Six light clients lose 30% of their packets, to all nodes alike. A sound client sends most commits.

**How it showed.** 2 of 2: 10 and 7 handovers in 60 s, in four partitions. `steady` gave 12. The controls have none. The sound client had no error. Its longest waits were 322 and 196 ms, against 95.

**Cause.** `Callers::heir` in `crates/replication/src/leader/examination/callers.rs` compares one second's bytes with the highest of late. Chance, or one large value, makes normal traffic look stopped. Two complaints then suffice. `Route::complain` in `crates/client/src/complaint.rs` never checks that the client hears a follower.

**Fix** (not tried). Complain only after a follower has answered promptly while the leader was silent. Let the leader count callers, and stay while it hears more than complain.

**Elsewhere.** `reader-of-one-group-deposes-the-leader` uses the same rule, but its fix would not stop this. Each handover also doubles the node's patience for six hours.

**Test.** `promise/lossy-clients-depose-sound-leaders`, which is expected to fail.
