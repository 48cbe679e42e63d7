# 1174. Add partition rerun waits for confirm

Status: open
Found by: the tester of the tables and growth

**Promise.** P157 (with a catalogue "no election has to wait for `cluster confirm`"), and that a rerun finishes an interrupted creation (P141, P144). Nothing is lost, and the message names the way out.

**Trigger.** The one node of a new partition is killed after it has its seat and before the catalogue has its list.

**Seen.** Twice in random storms, with kills alone. The script: 3 of 3, two reruns exit 1 beside a healthy catalogue, with "the catalogue has no list of its partition". Control (no kill), 1 of 1, holds.

**Cause, by reading.** `gossip::make_known` raises the placement's version before `lone_listing::await_leave` lists the node (crates/server/src/cluster/lone.rs). `is_new` is only in memory, and a rerun that sees a version above 0 sends no `Create`.

Expected to fail: stuck/add-partition-rerun-waits-for-confirm
