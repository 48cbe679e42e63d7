# 1817. A few clients with a lossy link depose sound leaders again and again

Status: fixed
Found by: the tester of crowds

**Trigger.** Six light clients lose 30% of their packets, to all nodes alike. A sound client sends most commits.

**How it showed.** 2 of 2: 10 and 7 handovers in 60 s, in four partitions. `steady` gave 12. The controls have none. The sound client had no error. Its longest waits were 322 and 196 ms, against 95.

**Cause.** `Callers::heir` in `crates/replication/src/leader/examination/callers.rs` compares one second's bytes with the highest of late. Chance, or one large value, makes normal traffic look stopped. Two complaints then suffice. `Route::complain` in `crates/client/src/complaint.rs` never checks that the client hears a follower.

**Fix.** A follower counts the callers that complain. The leader stays unless they are more than those whose commits it still gets. [The decision](../replication/light-partitions.md#how-many-callers-move-a-leader) has the options. A client also complains only to a follower that answers it promptly.

**Test.** `nor_as_many_callers_as_still_commit_though_their_commits_have_become_fewer`, and `promise/lossy-clients-depose-sound-leaders`.

**Cost.** A leader that one heavy caller has lost keeps its place while a light one still commits there. Plain gRPC callers with one address and one `user-agent` count as one. A follower on 0.6.0 tells of one caller, however many complain.
