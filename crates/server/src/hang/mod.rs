//! What a node does about a disk that hangs.

use std::sync::Arc;
use std::time::Duration;

use shardroot_store::{DiskHealth, Store};

/// How often to ask the store.
pub const POLL: Duration = Duration::from_millis(500);

/// The stall of a store that has no replica to report one.
pub fn stall_of(store: &Store) -> Option<Arc<str>> {
    let is_hung = store.disk_health() == DiskHealth::HangsReads;
    is_hung.then(|| "a read of its disk has not returned for seconds".into())
}

#[cfg(test)]
mod tests;
