# 958. Lost node removes the recoverys survivor

Status: open
Found by: the tester of replication

**P71, P173, P69.**

**Trigger.** A node is down, and its replacement begins, which removes it at once. The other machines are then lost, perhaps during the copy. The old node is repaired, and `force-recover` accepts it. Later one lost machine boots. This takes a disaster, and then only the manual's steps.

**Seen** in 3 of 3 runs, with one partition and no catalogue. The lost node's first hello stops the new epoch's leader. It stays down after the lost node is gone again. `cluster status` says of it: "this node has been replaced: stop it and delete its directory". That directory has the only copy of every commit confirmed since the recovery.

**Control.** With no replacement begun, the survivor goes on.

**Cause.** `Node::meet` (crates/replication/src/node/mail.rs) does `self.removed |= hello.removed`, though the peer's membership is of an epoch that the recovery has ended.

**The finder's proposal.** Ignore `removed` from a peer whose `report.store.epoch` is below `log_epoch()`.

**Elsewhere.** `admission::has_left` believes a map of the old epoch too.

Expected to fail: stuck/lost-node-removes-the-recoverys-survivor
