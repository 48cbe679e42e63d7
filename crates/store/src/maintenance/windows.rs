//! Which runs to merge in a shard whose ids rise with time, or count.
//!
//! There a get finds its run from the id, so many runs need no more memory than few. A merge that
//! makes a large enough run *seals* it, as a *window* of time. A window is not merged again while
//! the shard keeps its size, and goes whole when its keys expire.

use std::ops::Range;

use super::policy::{self, DEEP};
use crate::tree::{Run, TableSet, Totals};

/// A merge of open runs makes one this many times the largest, unless fewer fill a window. More
/// would save writes, and have a scan of the latest keys read more runs.
const GROWTH: f64 = 20.0;

/// A shard is from so few to so many windows. One that is expiring holds its space until the end.
/// Smaller ones would save a merge, and cost each scan more blocks: journal/storage/directory.md.
const FEWEST: u64 = 10;
const MOST: u64 = 24;

/// In a small shard, a window is at least so many flushes. Twice as many fill it.
const LEAST_FLUSHES: u64 = 4;

/// Beyond this many runs the cheapest few merge, sealed or not.
const MOST_RUNS: usize = 96;

/// A merge of so many bytes is worth one request fewer, since the disk's requests run out first:
/// journal/reads/merges-for-scans.md.
const DETOUR_BYTES: u64 = 2048;

/// The sizes that make a window in one shard.
#[derive(Clone, Copy, Debug)]
pub(super) struct Windows {
    /// A run of this size is sealed.
    least: u64,
    /// Open runs are sealed together once they have this much, however few they are.
    most: u64,
}

impl Windows {
    /// `None` if too many keys are strays. The oldest run's do not count, since it needs no filter.
    /// Runs of a window's size decide if there are any: a merge makes few of a smaller run's
    /// counters, and joins its counted ids.
    pub fn of(tables: &TableSet, flush_bytes: u64) -> Option<Self> {
        let (upper, windows) =
            (tables.runs().split_last()?.1, Self::sized(tables.bytes(), flush_bytes));
        let sealed = Totals::of(upper.iter().filter(|run| windows.seals(windows.size_of(run))));
        let judged = if sealed.records > 0 { sealed } else { Totals::of(upper) };
        judged.has_few_strays().then_some(windows)
    }

    fn sized(shard_bytes: u64, flush_bytes: u64) -> Self {
        Self {
            least: (shard_bytes / MOST).max(LEAST_FLUSHES * flush_bytes),
            most: (shard_bytes / FEWEST).max(2 * LEAST_FLUSHES * flush_bytes),
        }
    }

    pub fn seals(self, run_bytes: u64) -> bool {
        run_bytes >= self.least
    }

    /// The size that `run` counts as. Formats 1 and 2 sealed windows at half the size, and those must
    /// stay sealed, or an upgrade would rewrite the store.
    pub fn size_of(self, run: &Run) -> u64 {
        let was_sealed = run.is_legacy() && self.seals(2 * run.bytes());
        run.bytes().max(if was_sealed { self.least } else { 0 })
    }

    /// So many `runs`, as the depth at which a shard without windows is as far behind.
    pub fn depth(self, runs: usize) -> usize {
        runs.saturating_sub(MOST_RUNS - DEEP)
    }

    /// The most of the newest open `runs` whose [detours](Run::detours) have cost as much as their
    /// merge would. So merges for scans never cost more than those scans have.
    pub fn next_for_scans(self, runs: &[Run]) -> Option<Range<usize>> {
        let open = runs.iter().take_while(|run| !self.seals(self.size_of(run)));
        let (mut paid, mut bytes) = (0, 0);
        let is_paid = |run: &Run| {
            (paid, bytes) = (paid + run.detours() * DETOUR_BYTES, bytes + run.bytes());
            paid >= bytes
        };
        let last = open.map(is_paid).enumerate().filter(|it| it.1).last()?.0;
        (last > 0).then_some(0..last + 1)
    }

    /// The neighbours to merge next, out of runs with these sizes from newest to oldest.
    pub fn next(self, sizes: &[u64]) -> Option<Range<usize>> {
        let mut start = 0;
        for open in sizes.split(|&size| self.seals(size)) {
            let fills = |&from: &usize| open[from..].iter().sum::<u64>() >= self.most;
            let window = (0..open.len()).rfind(fills).map(|from| from..open.len());
            if let Some(runs) = window.or_else(|| policy::tier(open, GROWTH)) {
                return Some(start + runs.start..start + runs.end);
            }
            start += open.len() + 1;
        }
        policy::cheapest(sizes).filter(|_| sizes.len() > MOST_RUNS)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use shardroot_tree::table::{Span, TableMeta};

    use super::super::merges::Merges;
    use super::policy::Budget;
    use super::*;

    /// The times that a byte is merged, and the most runs, in a shard that keeps `kept` flushes.
    fn steady(kept: u64) -> (f64, usize) {
        let (mut sizes, mut merged, mut deepest) = (Vec::new(), 0, 0);
        for flush in 0..4 * kept {
            sizes.insert(0, 100);
            while let Some(runs) = Windows::sized(sizes.iter().sum(), 100).next(&sizes) {
                let bytes = sizes[runs.clone()].iter().sum();
                sizes.splice(runs, [bytes]);
                merged += if flush < 2 * kept { 0 } else { bytes };
            }
            if sizes[..sizes.len() - 1].iter().sum::<u64>() >= 100 * kept {
                sizes.pop();
            }
            deepest = deepest.max(sizes.len());
        }
        (merged as f64 / (200 * kept) as f64, deepest)
    }

    pub fn table(seq: u64, size: u64) -> TableMeta {
        TableMeta {
            id: seq,
            size,
            hash: Default::default(),
            span: Span::ALL,
            clipped: false,
            horizon: seq,
            ahead: 0,
            records: 100,
            tombstones: 0,
            strays: 0,
            bands: Default::default(),
            outline: Some(Default::default()),
            has_ranges: false,
            largest: 0,
            salt: 0,
            top: Default::default(),
            lowest: 0,
            pins: Default::default(),
        }
    }

    fn run(seq: u64, size: u64, is_legacy: bool) -> Run {
        let outline = (!is_legacy).then(Default::default);
        Run::new(seq, [TableMeta { outline, ..table(seq, size) }].into())
    }

    #[test]
    fn an_earlier_releases_windows_stay_sealed() {
        for is_legacy in [true, false] {
            let runs = (1..=45).rev().map(|seq| run(seq, 10 << 20, is_legacy)).collect();
            let mut merges = Merges::new(Budget(1 << 30));
            merges.set_tables(0, TableSet { runs, ..TableSet::default() }, 45, Duration::ZERO);
            assert_eq!(merges.debt == 0, is_legacy);
        }
    }

    #[test]
    fn the_newest_runs_merge_once_scans_have_paid_for_that() {
        let size = 1 << 20;
        let debt = |detours: [u64; 3], has_flushed: bool| {
            let open = [103, 102, 101].map(|seq| run(seq, size, false));
            open.iter().zip(detours).for_each(|(run, count)| run.note_detours(count));
            let window = run(100, 1 << 30, false);
            window.note_detours(u32::MAX.into());
            let runs = open.into_iter().chain([window]).collect();
            let (tables, mut merges) =
                (TableSet { runs, ..TableSet::default() }, Merges::new(Budget(1 << 30)));
            if has_flushed {
                merges.set_tables(0, TableSet::default(), 102, Duration::ZERO);
            }
            merges.set_tables(0, tables, 103, Duration::ZERO);
            merges.debt / size
        };
        let one = size / DETOUR_BYTES;
        assert_eq!(debt([0, 2 * one - 1, one], true), 0);
        assert_eq!(debt([0, 2 * one, one - 1], true), 2);
        assert_eq!(debt([0, one, 2 * one], true), 3);
        assert_eq!(debt([0, one, 2 * one], false), 0);
    }

    #[test]
    fn a_byte_is_merged_once_or_in_a_very_large_shard_twice() {
        let limits = [(10, 1.3), (100, 1.1), (400, 1.1), (800, 2.1), (1500, 2.1), (7000, 2.1)];
        for (kept, most) in limits {
            let (merged, deepest) = steady(kept);
            assert!(merged < most && deepest < 70, "{kept}: {merged} {deepest}");
        }
    }
}
