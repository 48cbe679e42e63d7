//! What a node of 0.5.0 says only in words.

use shardroot_store::DiskHealth;
use shardroot_wire::pb::Description;

/// The bytes that its fetch has brought, to the mebibyte.
pub fn fetched_bytes(node: &Description) -> Option<u64> {
    let figures = node.detail.strip_prefix("it is fetching from ").filter(|_| node.is_old())?;
    Some(figures.rsplit_once(": ")?.1.split(' ').next()?.parse::<u64>().ok()? << 20)
}

/// Whether its disk's only fault is that it is full.
pub fn is_disk_full(node: &Description) -> bool {
    node.is_old() && node.disk_fault == DiskHealth::Full.to_string()
}
