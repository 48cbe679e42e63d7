//! When a node's copy of some data counts, so that another may go.

use std::collections::BTreeSet;

use shardroot_store::ShardId;
use shardroot_wire::pb;

/// Whether `node` knows of no fault that could cost it data in `shards`.
pub fn may_keep(node: &pb::Description, shards: &BTreeSet<ShardId>) -> bool {
    let elsewhere = node.damaged_shards.iter().filter(|it| !shards.contains(it)).count();
    let works = node.disk_fault.is_empty() || node.is_disk_full;
    shards.is_empty() || (works && node.damage.len() == elsewhere)
}
