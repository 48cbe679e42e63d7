//! Whether a store passed through an image's root.

use super::Image;
use crate::catalog::Catalog;
use crate::format::batch::Batch;
use crate::format::entry;
use crate::{Map, Root, ShardId};

/// The shards' roots after some batches that follow an image.
pub struct Course<'a> {
    start: &'a Catalog,
    changed: Map<ShardId, Root>,
}

impl Image {
    /// Its own roots, to go on from.
    pub fn course(&self) -> Course<'_> {
        Course { start: &self.catalog, changed: Map::default() }
    }

    /// Whether `batch` was made on top of this root.
    pub fn is_followed_by(&self, batch: &Batch) -> bool {
        self.course().is_followed_by(batch)
    }

    /// Whether `later`, a catalog of the same store at a higher `seq`, shows by itself that it took
    /// another course. It is for when history is gone, and a false answer proves nothing.
    pub fn cannot_lead_to(&self, later: &Catalog) -> bool {
        let (own, at) = (&self.catalog, self.catalog.position());
        let mut shards = own.written().chain(later.written()).map(|(shard, _)| shard);
        let has_other_shard = shards.any(|shard| {
            let theirs = later.shard(shard);
            theirs.last_seq() <= at.head.seq && theirs.root != own.shard(shard).root
        });
        // A store that was rolled back made some of these commits again, and later than this one
        // made its last. Dates come from the records, so all copies of a partition have the same.
        let last_date = at.time.max(own.overview.timeline.points.last().0);
        let mut dates = later.overview.timeline.points.all().iter();
        // While a clock is behind, the last commit's date is still open.
        let settled = at.head.seq + u64::from(own.overview.timeline.behind_since.is_none());
        let has_other_dates = dates.any(|&(date, seq)| seq < settled && date > last_date);
        // Receipts are not thinned as dates are, but only a commit with an identity has one.
        has_other_shard
            || has_other_dates
            || later.clients.lacks_a_commit_of(&own.clients, &later.overview.forgotten)
    }
}

impl Course<'_> {
    /// Goes on by `batch`.
    pub fn take(&mut self, batch: &Batch) {
        for part in &batch.parts {
            let root = self.changed.entry(part.shard).or_insert(self.start.shard(part.shard).root);
            *root = entry::advance(*root, batch.entries(part));
        }
    }

    /// Whether `batch` was made on top of these roots.
    pub fn is_followed_by(mut self, batch: &Batch) -> bool {
        self.take(batch);
        let (mut tree, mut changed) = (self.start.hash_tree(), Vec::from_iter(self.changed));
        changed.sort_unstable_by_key(|&(shard, _)| shard);
        tree.update(changed);
        tree.root() == batch.summary.head.root
    }
}
