//! A storage engine that commits thousands of shards as one state.

mod commit;
pub mod disk;
pub mod env;
mod error;
pub mod format;
mod options;
mod read;
pub mod roots;
mod table;
pub mod tree;

pub use bytes::Bytes;

pub use commit::{Commit, Condition, Expect, Identity, Op, Outcome, Receipt, appended_key, limits};
pub use error::{Cause, CommitError, Error, Result};
pub use options::Options;
pub use read::{Answer, Item, Page, Read, Reads, Scan, Versioned};
pub use roots::{Head, Root};

/// A commit's place in the store's one order. A new store is at 0.
pub type Seq = u64;

/// A shard's number, from 0.
pub type ShardId = u32;

/// Hash maps with a fixed seed, so that a simulated run iterates them the same way each time.
/// Keys that callers choose do not belong in one.
pub(crate) type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
