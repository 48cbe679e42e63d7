//! Finds old runs whose keys have mostly expired, so that they can be rewritten by themselves.
//!
//! A table that one range delete covers is dropped unread. But keys also expire by pattern, or one
//! conversation at a time, and a window holds a few that stay, such as names and counters. A *sweep*
//! reads the window once and writes only those, which so gather in small runs under all the others.

use std::ops::RangeInclusive;

use super::cover::Cover;
use super::run::Run;
use super::{Forest, TableSet, Tree};
use crate::table::{Access, Moment, Reader, Step, key_hash};
use crate::{Result, Seq};

const SAMPLES: u64 = 24;
/// A run with no expired key among so many samples gets no more.
const FIRST_SAMPLES: u64 = 8;

/// Keys expire from the oldest on, so the search ends after this many runs that stay.
const LIVE_RUNS: usize = 6;
/// Runs under this share of their shard do not count among those.
const SMALL: u64 = 64;

/// A run that is only partly past its time is swept once this share of the shard can be freed.
const WORTH_A_PART: u64 = 8;

/// A sweep takes older runs along while they are at most this share of it, so they stay few.
const ALONG: u64 = 8;

impl Tree {
    /// The runs to sweep, if there are any. `pause` paces the work.
    pub fn sweepable(
        &self,
        forest: &Forest,
        pause: &dyn Fn(),
    ) -> Result<Option<RangeInclusive<Seq>>> {
        let (set, _) = self.tables();
        let (runs, reader) = (set.runs(), forest.reader(self.shard, Access::Once));
        let (mut found, mut live) = (0..0, 0);
        for (at, run) in runs.iter().enumerate().rev() {
            if is_due(reader, &set, at, pause)? {
                found = at..found.end.max(at + 1);
                continue;
            }
            live += usize::from(run.bytes() >= set.bytes() / SMALL);
            if !found.is_empty() || live == LIVE_RUNS {
                break;
            }
        }
        let mut spare = runs[found.clone()].iter().map(Run::bytes).sum::<u64>() / ALONG;
        while let Some(left) = runs.get(found.end).and_then(|run| spare.checked_sub(run.bytes())) {
            (spare, found.end) = (left, found.end + 1);
        }
        Ok((!found.is_empty()).then(|| runs[found.end - 1].seq..=runs[found.start].seq))
    }
}

/// Whether run number `at` is worth a sweep now. One that is still expiring will cost less later.
fn is_due(reader: Reader<'_>, set: &TableSet, at: usize, pause: &dyn Fn()) -> Step<bool> {
    let (newer, run) = (&set.runs()[..at], &set.runs()[at]);
    if !set.has_floors() && !newer.iter().any(Run::has_ranges) {
        return Ok(false);
    }
    let mut cover = Cover::new(reader, Vec::new(), newer).with(set.expiry.clone());
    let (mut hidden, mut outlived) = (0, 0);
    for sample in 0..SAMPLES {
        if sample == FIRST_SAMPLES && hidden == 0 {
            return Ok(false);
        }
        // The same shard gives the same picks, so a simulation repeats itself.
        let pick = key_hash([set.bytes(), sample].map(u64::to_le_bytes).as_flattened());
        let (table, offset) = run.at_byte(pick % run.bytes());
        if let Some((key, seq)) =
            reader.sample(table, offset)?.filter(|(key, _)| table.span.contains(key))
        {
            hidden += u64::from(cover.hiding(&key, Moment::of(seq))?.is_some());
            let latest = Moment::of(table.horizon.saturating_sub(1));
            outlived += u64::from(cover.hiding(&key, latest)?.is_some());
        }
        pause();
    }
    Ok(2 * outlived > SAMPLES || run.bytes() / SAMPLES * hidden > set.bytes() / WORTH_A_PART)
}
