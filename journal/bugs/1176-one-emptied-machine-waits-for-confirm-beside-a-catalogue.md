# 1176. One emptied machine waits for confirm beside a catalogue

Status: open
Found by: the tester of the tables and growth

**Promise.** P157. operations.md lets the catalogue's nodes "share machines with others". This was a lead in leads.md, and is close to the admitted K39, so it may count as known.

**Trigger.** All nodes restart, and one machine has an empty disk, which held a data node and a node of the catalogue.

**Seen.** 3 of 3: no read for 40 s, and nodes ask for `cluster confirm`. Control (only the data disk is empty), 1 of 1, holds. Seen once: one `confirm` at the catalogue healed both within 2 s, with the right data.

**Cause, by reading.** The catalogue's own election is doubtful, and it has no catalogue to ask (`catalogue::find`, crates/server/src/cluster/catalogue.rs).

**Not changed.** [The wait is needed](../limits.md#the-catalogues-own-doubtful-election) as long as the catalogue's nodes are all that it asks.
The data nodes' maps could witness its members, but nothing makes a change of those wait until a map has it. That would be a second catalogue, and was not built.
Nor would it end the script's case, where the only partition has an empty disk too, and so has the same doubt. It would also make the mending of a catalogue wait for a partition whose lease may need that catalogue.

Expected to fail: stuck/one-emptied-machine-waits-for-confirm-beside-a-catalogue
