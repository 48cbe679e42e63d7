//! Reads one shard, a page at a time, for a key that is due.

use bytes::Bytes;

use super::pattern;
use crate::shared::Shared;
use crate::tree::{Found, Oldest};
use crate::{Result, Seq, ShardId};

/// A search among the keys of a kind whose versions are at least `from`.
pub(super) struct Search {
    pub shard: ShardId,
    pub from: Seq,
    pub pages: u32,
    pattern: Bytes,
    oldest: Oldest,
}

impl Search {
    pub fn new(shard: ShardId, pattern: &Bytes, from: Seq, head: Seq) -> Self {
        let oldest = Oldest::new(pattern::prefix(pattern), from, head);
        Self { shard, from, pages: 0, pattern: pattern.clone(), oldest }
    }

    /// Reads one page, in which versions below `before_seq` are due. `None` if it must go on.
    pub fn step(&mut self, shared: &Shared, before_seq: Seq) -> Result<Option<Found>> {
        let (tree, head) = (shared.tree(self.shard), shared.visible.load().seq);
        let is_of_the_kind = |key: &[u8]| pattern::matched(&self.pattern, key).is_some();
        self.pages += 1;
        tree.seek_oldest(&shared.forest, &mut self.oldest, &is_of_the_kind, (before_seq, head))
    }
}
