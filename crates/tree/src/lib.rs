//! A store's bytes, and its shards' keys.

pub mod catalog;
pub mod format;
pub mod legacy;
pub mod read;
pub mod retention;
pub mod table;
pub mod tree;

use shardroot_disk::*;
use shardroot_types::*;

/// Hash maps with a fixed seed, so that a simulated run iterates them the same way each time.
/// Keys that callers choose do not belong in one.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
