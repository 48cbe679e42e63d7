//! Reads one shard, a page at a time, for a key that is due.

use bytes::Bytes;

use super::pattern;
use crate::shared::Shared;
use crate::tree::Lookup;
use crate::{Item, Result, Scan, Seq, ShardId};

pub(super) const PAGE_KEYS: usize = 128;
pub(super) const PAGE_BYTES: usize = 64 << 10;

/// A search among the keys of a kind whose versions are at least `from`.
pub(super) struct Search {
    pub from: Seq,
    pub pages: u32,
    pattern: Bytes,
    /// What it has yet to read.
    scan: Scan,
    /// The lowest version that it has met, or that a key written since its start can have.
    oldest: Seq,
}

/// How a search ends.
pub(super) enum Found {
    Due,
    /// None of its keys has a version below this.
    NoneBelow(Seq),
}

impl Search {
    pub fn new(shard: ShardId, pattern: &Bytes, from: Seq, head: Seq) -> Self {
        let range = Scan::prefix(shard, pattern.slice_ref(pattern::prefix(pattern)));
        let scan = Scan { limit: PAGE_KEYS, max_bytes: PAGE_BYTES, ..range };
        Self { from, pages: 0, pattern: pattern.clone(), scan, oldest: head + 1 }
    }

    pub fn shard(&self) -> ShardId {
        self.scan.shard
    }

    /// Reads one page, in which versions below `before_seq` are due. `None` if it must go on.
    pub fn step(&mut self, shared: &Shared, before_seq: Seq) -> Result<Option<Found>> {
        let (tree, head) = (shared.tree(self.shard()), shared.visible.load().seq);
        let is_of_the_kind = |item: &Item| pattern::matched(&self.pattern, &item.key).is_some();
        // Where keys keep expiring, the oldest run alone nearly always shows it.
        let is_due = |item: &Item| item.version < before_seq && is_of_the_kind(item);
        if self.pages == 0
            && tree.has_early(&shared.forest, &self.scan, (self.from, head), is_due)?
                == Lookup::Found(true)
        {
            return Ok(Some(Found::Due));
        }
        let found = tree.scan_newer(&shared.forest, &self.scan, self.from, head)?;
        let Lookup::Found(page) = found else { return Ok(None) };
        self.pages += 1;
        let of_the_kind = page.entries.iter().filter(|item| is_of_the_kind(item));
        let oldest = of_the_kind.map(|item| item.version).fold(Seq::MAX, Seq::min);
        self.oldest = self.oldest.min(oldest);
        Ok(match page.cursor {
            _ if oldest < before_seq => Some(Found::Due),
            None => Some(Found::NoneBelow(self.oldest)),
            Some(cursor) => {
                self.scan.start = cursor;
                None
            }
        })
    }
}
