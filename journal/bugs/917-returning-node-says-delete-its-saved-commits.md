# 917. Returning node says delete its saved commits

Status: open
Found by: the tester of replication

**P174, P69.** A lost node that returns should say that it `holds saved commits`.

**Trigger.** The manual's own steps: force a recovery, "then `replace` each". A lost machine returns afterward. With spares, the replacement comes unasked after ten minutes.

**Seen** in 3 of 3 runs. The node has a confirmed commit that the partition lacks. Its log and `Describe` say only: "this node has been replaced: stop it and delete its directory". An operator who obeys destroys the last copies. The node overwrites nothing by itself.

**Control.** Before the `replace`, it says "holds saved commits ... copy out what you need".

**Cause.** `Node::meet` (crates/replication/src/node/mail.rs) takes `hello.removed` from a peer of any epoch. `Standing::waiting` (standing.rs) then has one text for `Role::Removed`. Only a seated node gets `Verdict::Diverged`.

**The finder's proposal.** When the peer that reports the removal is in another epoch, compare the logs, or say that this node may hold saved commits that the partition lacks.

**Elsewhere.** `cluster status` no longer lists such a node.

Expected to fail: lose/returning-node-says-delete-its-saved-commits
