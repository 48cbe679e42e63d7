//! Maps a date to a `seq`, for as long as the store lives, in a few thousand points.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Seq;
use crate::format::record::Position;

const SECOND: u64 = 1_000_000;
const MOST_POINTS: usize = 4096;
/// Thinning opens no gap wider than this fraction of its age.
const SPACING: u64 = 64;

/// Points of (wall time, last `seq` by then). An answer errs only toward an earlier `seq`, so
/// expiry by date never takes too much: by about a second, or 2% of the date's age if that is more.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(Arc<Vec<(u64, Seq)>>);

impl Timeline {
    /// Notes that the batch after `last` was made at `now`.
    pub(super) fn advance(&mut self, last: &Position, now: u64) {
        let latest = self.0.last().map_or(0, |&(time, _)| time);
        if last.head.seq == 0 || (latest..latest.saturating_add(SECOND)).contains(&now) {
            return;
        }
        let points = Arc::make_mut(&mut self.0);
        // The clock was set back. The commits of the points dropped here count as made now.
        points.truncate(points.partition_point(|&(time, _)| time <= now.min(last.time)));
        points.push((last.time.min(now), last.head.seq));
        if points.len() > MOST_POINTS {
            let mut kept = vec![points[0]];
            for pair in points[1..].windows(2) {
                let (before, after) = (kept[kept.len() - 1].0, pair[1].0);
                kept.extend((after - before > (now - after) / SPACING).then_some(pair[0]));
            }
            kept.extend(points.last());
            *points = kept;
        }
    }

    pub(super) fn seq_at(&self, wall_micros: u64, last: &Position) -> Seq {
        if wall_micros >= last.time {
            return last.head.seq;
        }
        let before = &self.0[..self.0.partition_point(|&(time, _)| time <= wall_micros)];
        before.last().map_or(0, |&(_, seq)| seq)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Head;

    #[test]
    fn a_month_of_commits_maps_closely_and_never_too_far() {
        let start = 1_800_000_000 * SECOND;
        let step = 5 * SECOND;
        let (mut timeline, mut last) = (Timeline::default(), Position::default());
        for seq in 1..=500_000 {
            timeline.advance(&last, start + seq * step);
            last = Position {
                head: Head { seq, ..Head::default() },
                time: start + seq * step,
                ..last
            };
        }
        assert!(timeline.0.len() <= MOST_POINTS);
        for exact in (0..=500_000).step_by(997) {
            let found = timeline.seq_at(start + exact * step, &last);
            assert!(
                found <= exact && exact - found <= 1 + (500_000 - exact) / 50,
                "{found} for {exact}"
            );
        }
    }
}
