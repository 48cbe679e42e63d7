//! Whether a store passed through an image's root.

use super::Image;
use crate::catalog::{Catalog, Landmark, Lineage};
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

    /// The [line](crate::catalog::Lines) of its last commit.
    pub fn line(&self) -> u64 {
        self.catalog.overview.lines.of(self.head().seq)
    }

    /// How `later`, a catalog of the same store at a higher `seq`, stands to this root. It needs no
    /// history.
    pub fn lineage(&self, later: &Catalog) -> Lineage {
        match self.is_contradicted_by(later) {
            true => Lineage::Parted,
            false => later.overview.lines.lineage(self.head(), self.line()),
        }
    }

    /// How its store stands to `landmark`.
    pub fn lineage_by(&self, landmark: Landmark) -> Lineage {
        self.catalog.overview.lineage_by(landmark)
    }

    /// Whether the store of `later` is known to have passed through this root.
    pub fn leads_to(&self, later: &Image) -> bool {
        match self.head().seq < later.head().seq {
            true => self.lineage(&later.catalog) == Lineage::Follows,
            false => self.head() == later.head(),
        }
    }

    /// A machine that is put back together with its memory stays in its line, so only its contents
    /// can show that.
    fn is_contradicted_by(&self, later: &Catalog) -> bool {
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
        has_other_shard || has_other_dates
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
