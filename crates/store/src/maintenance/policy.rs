//! Which runs to merge, and every size that follows from the memory budget.
//!
//! Runs merge in tiers, which writes each byte about once for every seven-fold growth. Tiers alone
//! would leave several runs of about the same size, and a read would need all their filters. So
//! once those no longer fit in memory, the oldest run is kept at most of the shard: it needs no
//! filter, because a read that gets that far nearly always finds its key there.
//!
//! A shard whose ids rise with time needs few filters, and follows [`windows`](super::windows).

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;

use crate::space::Level;
use crate::{Seq, ShardId};

/// A merge of tiers must make a run at least this many times its largest input.
const GROWTH: f64 = 6.5;

/// Beyond this many runs, the cheapest few merge even if they would grow less.
pub(super) const DEEP: usize = 18;
const FEW: usize = 4;

/// The newer runs may always reach this share of a shard. Less would cost too many writes.
const LEAST_UPPER_SHARE: f64 = 0.35;

/// No table is ended before it has this many bytes.
pub(super) const SMALLEST_TABLE: u64 = 512;

/// Bytes of filter for each key.
const FILTER_BYTES: f64 = 1.23;

/// Flushing keeps all logs under this whatever the budget, or under so much for each shard if that is
/// more. After a restart, commits that read keys wait for them to load: journal/storage/restart.md.
pub(super) fn most_logs(shards: u64) -> u64 {
    (1280 << 20).max(shards * (128 << 10))
}

/// Sizes that scale with the memory budget, down to the few kilobytes that tests use.
#[derive(Clone, Copy)]
pub(super) struct Budget(pub u64);

impl Budget {
    /// Flushing keeps all logs together under this. They borrow what the cache does not use.
    pub fn logs(self, cached: u64) -> u64 {
        (self.0 / 4 * 3).saturating_sub(cached).clamp(self.0 / 8 * 3, self.0 / 8 * 5)
    }

    /// Commits slow down from nothing to a crawl as the logs grow through this range.
    pub fn push_back(self) -> Range<u64> {
        self.0 / 4 * 3..self.0 / 8 * 7
    }

    /// One shard's log is flushed at this size, which bounds what a read must load and index.
    pub fn one_log(self) -> u64 {
        (self.0 / 8).min(32 << 20)
    }

    /// What an open after a crash leaves of the logs. Reads may load and index all of it at once,
    /// before anything has shown what the rest of the process takes.
    pub fn cold_logs(self) -> u64 {
        self.logs(48 << 20)
    }

    /// The log files that an open flushes at one time have this much, unless one alone is larger.
    pub fn redone_logs(self) -> u64 {
        self.0 / 4
    }

    /// What the logs that damage keeps from being flushed may take together.
    pub fn damaged_logs(self) -> u64 {
        self.0 / 8
    }

    /// Flushes count as failing once the disk has failed those of logs that weigh more than this. With
    /// less, the flushes of the others are enough to end a wait.
    pub fn failing_logs(self) -> u64 {
        self.0 / 8
    }

    /// No further merge step starts while the running ones hold this much for their largest entries.
    /// The same goes for flushes, and for reviews.
    pub fn largest_entries(self) -> u64 {
        (self.0 / 16).max(16 << 20)
    }

    /// Beyond so many floors in all, shards are merged to be rid of theirs. With its copies in catalogues,
    /// each takes about 512 bytes.
    pub fn floors(self) -> usize {
        (self.0 / 4 / 512).max(4096) as usize
    }

    /// Less garbage than this is not worth a write.
    pub fn least_garbage(self) -> u64 {
        (self.0 / 16).min(4 << 10)
    }

    /// The size of the tables of a shard of `shard_bytes`, on the disk that `level` describes.
    pub fn table(self, shard_bytes: u64, level: Level) -> u64 {
        let usual = (shard_bytes / 16).clamp((self.0 / 2).clamp(SMALLEST_TABLE, 8 << 20), 64 << 20);
        usual.min(level.largest_table())
    }

    /// The size of data blocks. Where the keys are too many to cache, it is the index that should
    /// fit, and larger blocks make it smaller.
    pub fn block(self, holds_most: bool) -> usize {
        (self.0 / 32).clamp(128, if holds_most { 16 << 10 } else { 4 << 10 }) as usize
    }

    /// The share of a shard that may lie above its oldest run, in a store of `records` keys. On
    /// average half of that does, and those filters should take a third of the budget.
    pub fn upper_share(self, records: u64) -> f64 {
        (2.0 / 3.0 * self.0 as f64 / (FILTER_BYTES * records.max(1) as f64)).max(LEAST_UPPER_SHARE)
    }
}

/// `upper_share`, moved up or down by as much as a quarter. Shards grow in proportion, so with one
/// share for all they would all merge at once, and all hold their most garbage at once.
pub(super) fn stagger(upper_share: f64, shard: ShardId, oldest_run: Seq) -> f64 {
    let draw = FixedState::default().hash_one((shard, oldest_run)) % 1024;
    upper_share * (0.75 + draw as f64 / 2048.0)
}

/// Whether all of a shard's runs, with these sizes from newest to oldest, should become one.
pub(super) fn is_top_heavy(sizes: &[u64], upper_share: f64) -> bool {
    let Some((oldest, upper)) = sizes.split_last() else { return false };
    let upper: u64 = upper.iter().sum();
    upper as f64 > upper_share * (upper + oldest) as f64
}

/// The neighbours to merge next, out of runs with these sizes.
pub(super) fn next_tier(sizes: &[u64]) -> Option<Range<usize>> {
    tier(sizes, GROWTH).or_else(|| cheapest(sizes).filter(|_| sizes.len() > DEEP))
}

/// The most neighbours that together are `growth` times the largest of them. Taking the most skips
/// a tier when the one above is about to fill as well.
pub(super) fn tier(sizes: &[u64], growth: f64) -> Option<Range<usize>> {
    let grows = |runs: &Range<usize>| {
        let total = total(sizes, runs) as f64;
        sizes[runs.clone()].iter().all(|&size| growth * size as f64 <= total)
    };
    let lens = growth as usize..=sizes.len().min(4 * DEEP);
    lens.rev().flat_map(|len| neighbours(sizes, len)).find(grows)
}

/// The few neighbours that cost least to merge.
pub(super) fn cheapest(sizes: &[u64]) -> Option<Range<usize>> {
    neighbours(sizes, FEW).min_by_key(|runs| total(sizes, runs))
}

fn neighbours(sizes: &[u64], len: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    (len..=sizes.len()).map(move |end| end - len..end)
}

fn total(sizes: &[u64], runs: &Range<usize>) -> u64 {
    sizes[runs.clone()].iter().sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times that a byte is written, and the most runs, as `flushes` fill a shard.
    fn grow(flushes: impl Iterator<Item = u64>, upper_share: f64) -> (f64, usize) {
        let (mut sizes, mut written, mut deepest) = (Vec::new(), 0, 0);
        for flush in flushes {
            sizes.insert(0, flush);
            written += flush;
            while let Some(window) = is_top_heavy(&sizes, upper_share)
                .then_some(0..sizes.len())
                .or_else(|| next_tier(&sizes))
            {
                let merged = sizes[window.clone()].iter().sum();
                sizes.splice(window, [merged]);
                written += merged;
            }
            deepest = deepest.max(sizes.len());
        }
        (written as f64 / sizes.iter().sum::<u64>() as f64, deepest)
    }

    #[test]
    fn writes_and_depth_stay_low_as_a_shard_grows() {
        let (writes, depth) = grow(std::iter::repeat_n(100, 200), 1.0);
        assert!(writes < 3.0 && depth <= 15, "{writes} {depth}");
        let (writes, depth) = grow(std::iter::repeat_n(100, 300), LEAST_UPPER_SHARE);
        assert!(writes < 5.0 && depth <= 14, "{writes} {depth}");
    }

    #[test]
    fn depth_is_bounded_when_flushes_keep_shrinking() {
        let flushes = (0..60).map(|at| (1e12 * 0.7f64.powi(at)) as u64);
        assert_eq!(grow(flushes, 1.0).1, DEEP);
    }
}
