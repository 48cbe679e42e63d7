//! Checks what a node's disk would hold if its page cache were lost.

use shardroot_replication::Status;
use shardroot_sim::{SimDisk, Survival, World};
use shardroot_store::{Options, Read, ReplicaLog, Scan, Store};

use crate::{Cluster, SHARDS};

/// A replica that has just opened may acknowledge its whole log, so all of that log must be on the
/// medium, and readable there. `status` is what the replica on `disk` reports.
pub(crate) fn check_durable(node: usize, disk: &SimDisk, status: &Status) {
    let everything: Vec<_> = (0..SHARDS).map(|shard| Read::Scan(Scan::all(shard))).collect();
    let (last_index, read) =
        on_medium(node, disk, |store, log| (log.bounds().last_index, store.read(&everything)));
    assert_eq!(last_index, status.last_index, "the medium and the cache of node {node} differ");
    read.unwrap_or_else(|error| panic!("the medium of node {node} cannot be read: {error}"));
}

impl Cluster {
    /// The last index of the log that is on the medium of `node`.
    pub fn durable_end(&self, node: usize) -> u64 {
        on_medium(node, &self.nodes[node].machine.disk(), |_, log| log.bounds().last_index)
    }
}

fn on_medium<T>(node: usize, disk: &SimDisk, look: impl FnOnce(&Store, &ReplicaLog) -> T) -> T {
    let medium = disk.copy();
    medium.power_loss(Survival::Nothing);
    let world = World::new(0);
    let env = world.machine_with(medium).process().env();
    let options = Options { descriptors: Some(64), ..Options::default() };
    let (store, log) = Store::open_replica(env, options, drop)
        .unwrap_or_else(|error| panic!("the medium of node {node} does not open: {error}"));
    let seen = look(&store, &log);
    store.abandon();
    seen
}
