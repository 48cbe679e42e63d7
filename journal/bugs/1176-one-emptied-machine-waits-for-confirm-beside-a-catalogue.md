# 1176. One emptied machine waits for confirm beside a catalogue

Status: fixed
Found by: the tester of the tables and growth

**Promise.** P157. operations.md lets the catalogue's nodes "share machines with others". This was a lead in leads.md, and is close to the admitted K39, so it may count as known.

**Trigger.** All nodes restart, and one machine has an empty disk, which held a data node and a node of the catalogue.

**Seen.** 3 of 3: no read for 40 s, and nodes ask for `cluster confirm`. Control (only the data disk is empty), 1 of 1, holds. Seen once: one `confirm` at the catalogue healed both within 2 s, with the right data.

**Cause, by reading.** The catalogue's own election is doubtful, and it has no catalogue to ask (`catalogue::find`, crates/server/src/cluster/catalogue.rs).

**Fix.** The catalogue is [its own witness](../replication/double-faults.md#the-catalogue-as-its-own-witness). An earlier entry here called the wait needed. It is, unless removals keep a promise.

**Test.** `it_heals_a_restart_of_all_in_which_a_machine_loses_both_its_disks` on real processes, `own_witness.rs` and a storm in the simulation, and `three_voters_are_their_own_witness_while_only_the_last_to_leave_may_have_an_old_log` in the model.

**Cost.** After a dead node of the catalogue has been replaced, the removal of the next waits for `--off`. A catalogue that was recovered, or had a node replaced before level 5, still needs `cluster confirm`.
