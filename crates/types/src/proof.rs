//! The proof that one shard's root is part of a global root.

use crate::{Head, Root, ShardId};

/// A shard's root, and the hashes that lead from it to the global root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The global root. Its `seq` says where to look for that root, and is not itself proved.
    pub head: Head,
    /// The store's shard count.
    pub shards: u32,
    /// The shard.
    pub shard: ShardId,
    /// The shard's root: all zeros if it was never written.
    pub shard_root: Root,
    /// The siblings on the way up the hash tree, lowest first.
    pub path: Vec<Root>,
}

impl Proof {
    /// Whether the shard's root leads to the global root. This needs no store.
    ///
    /// Anyone can make up a proof for a root of their own, so also compare `head.root` with one
    /// that you trust, such as a receipt's.
    pub fn holds(&self) -> bool {
        self.shard_root.climb(self.shard, self.shards, &self.path) == Some(self.head.root)
    }
}
