# 1781. A retirement never ends if one of its partition's machines is dead

Status: open
Found by: the tester of the pool

**Trigger.** One machine of a partition has died, with no spare. The operator retires that partition.

**How it showed.** 3 of 3. The command says `emptied`, and exits with 0. With three seconds of history, the other two nodes still run a minute later, and have not purged. The partition stays in the map, and the cluster stays degraded. `cluster status` does not say what the retirement waits for. The control holds.

**Cause.** `Controller::retire` in `crates/groups/src/control/mod.rs` removes a partition only once `Ask::Secured` has reached its last `seq`. It wants only the backups. But `Service::secured` in `crates/server/src/pool/calls.rs` gives 0 unless every member answers. The controller then goes on in silence. The only way out is to give the empty partition a new machine.

**Fix** (not tried). Ask only what is backed up. Show any wait in `cluster status`.

**Elsewhere.** A dead standby, or a node with a failing disk, should block it too.

**Test.** `stuck/retirement-never-ends-with-a-dead-node`, which is expected to fail.
