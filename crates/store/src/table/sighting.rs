//! Where a scan saw some tables' keys to lie, kept in the cache in place of their blocks.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::cache::Key;
use super::{Edge, Span};
use crate::ShardId;

/// Of the keys in `scanned`, these `tables` hold none outside `keys`.
///
/// Tables never change, so that stays true whatever is committed, merged or rolled back.
pub(crate) struct Sighting {
    pub scanned: Span,
    pub keys: Span,
    /// Each one's [`identity`](super::TableMeta::identity).
    pub tables: Box<[u64]>,
}

impl Sighting {
    /// It copies the spans' keys, which may be slices of a request or a block.
    pub fn new(scanned: &Span, keys: &Span, tables: Box<[u64]>) -> Self {
        let own = |edge: &Edge| edge.key().map_or(Edge::End, |key| Edge::before(key));
        let own = |span: &Span| Span { start: own(&span.start), end: own(&span.end) };
        Self { scanned: own(scanned), keys: own(keys), tables }
    }

    /// Its place in the cache. No block has that offset.
    pub(super) fn key(shard: ShardId, scanned: &Span) -> Key {
        (FixedState::default().hash_one((shard, scanned.start.key(), scanned.end.key())), u64::MAX)
    }

    pub(super) fn memory(&self) -> usize {
        let edges = [&self.scanned.start, &self.scanned.end, &self.keys.start, &self.keys.end];
        let keys: usize = edges.into_iter().filter_map(Edge::key).map(|key| key.len()).sum();
        size_of::<Self>() + size_of_val(&*self.tables) + keys
    }
}
