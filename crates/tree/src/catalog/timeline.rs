//! Maps a date to a `seq`, from the wall times in the commit records.

use serde::{Deserialize, Serialize};

use super::points::{Points, SECOND};
use crate::Seq;
use crate::format::record::Position;

/// A clock that is behind by no more than this is always waited for.
pub const PATIENCE_MICROS: u64 = 120 * SECOND;

/// When the store reached each `seq`. An answer errs toward an earlier `seq`: by about a second,
/// or 2% of the date's age if that is more.
///
/// When dates go back, either the new ones are wrong or the ones that they overtook were. The
/// later dates stand until the clock has stayed behind them for longer than they lasted themselves.
/// So a clock that is wrong for a while, either way, leaves the dates around that stretch alone.
/// Dates that are only a little ahead always stand, as they do in the feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Dates in microseconds, each with the `seq` that had been reached.
    pub points: Points,
    /// While batches are dated before the last point: the date of the first of them.
    pub behind_since: Option<u64>,
}

impl Timeline {
    /// Notes that the batch after `last` was made at `now`.
    pub(super) fn advance(&mut self, last: &Position, now: u64) {
        if last.head.seq == 0 {
            return;
        }
        if self.behind_since.is_none() {
            let latest = self.points.last().0;
            if now < last.time || now >= latest.saturating_add(SECOND) {
                self.points.push(last.time.max(latest), last.head.seq);
            }
            if now >= last.time {
                return;
            }
        }
        let since = self.behind_since.map_or(now, |since| since.min(now));
        let overtaken = self.points.all().get(self.points.count_by(since));
        let is_near = (1..=PATIENCE_MICROS).contains(&self.points.last().0.saturating_sub(now));
        if is_near || overtaken.is_some_and(|first| now - since <= self.points.last().0 - first.0) {
            self.behind_since = Some(since);
        } else {
            // The commits whose dates were in doubt count as made now, but after the latest date
            // by no more than they were behind it. A pause before this batch is not their time.
            let latest = self.points.last().0.max(last.time);
            let made = now.min(latest.saturating_add(latest - last.time));
            self.points.truncate(self.points.count_by(made));
            self.points.push(made, last.head.seq);
            self.behind_since = None;
        }
    }

    /// The latest date that stands, once `last` is in.
    pub fn latest(&self, last: &Position) -> u64 {
        last.time.max(self.points.last().0)
    }

    /// The `seq` that the store is known to have reached by that date.
    pub fn seq_at(&self, wall_micros: u64, last: &Position) -> Seq {
        match wall_micros >= self.latest(last) {
            true => last.head.seq,
            false => self.points.seq_by(wall_micros),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Head;
    use crate::catalog::points::MOST_POINTS;

    const START: u64 = 1_800_000_000 * SECOND;
    const STEP: u64 = 5 * SECOND;
    const YEAR: i64 = 365 * 86_400 * SECOND as i64;

    /// A commit at each step, on a clock that is off by `error`.
    fn timeline(commits: Seq, error: impl Fn(Seq) -> i64) -> (Timeline, Position) {
        let (mut timeline, mut last) = (Timeline::default(), Position::default());
        for seq in 1..=commits {
            let time = (START + seq * STEP).saturating_add_signed(error(seq));
            timeline.advance(&last, time);
            last = Position { head: Head { seq, ..Head::default() }, time, ..last };
        }
        (timeline, last)
    }

    #[test]
    fn a_month_of_commits_maps_closely_and_never_too_far() {
        let (timeline, last) = timeline(500_000, |_| 0);
        assert!(timeline.points.all().len() <= MOST_POINTS);
        for exact in (0..=500_000).step_by(997) {
            let found = timeline.seq_at(START + exact * STEP, &last);
            assert!(
                found <= exact && exact - found <= 1 + (500_000 - exact) / 50,
                "{found} for {exact}"
            );
        }
    }

    #[test]
    fn a_stretch_of_wrong_dates_leaves_those_around_it_alone() {
        for (error, length) in [(-YEAR, 1), (YEAR, 1), (-YEAR, 50), (YEAR, 50), (-60_000_000, 50)] {
            let wrong = 100..100 + length;
            let (timeline, last) =
                timeline(400, |seq| if wrong.contains(&seq) { error } else { 0 });
            for exact in 0..=400 {
                let found = timeline.seq_at(START + exact * STEP, &last);
                let is_near = (99..102 + 2 * length).contains(&exact);
                assert!(found == exact || is_near, "{found} for {exact}, off by {error}");
                // A small error cannot be seen once the dates have passed the last right one.
                assert!(found <= exact || error.abs() < YEAR, "{found} for {exact}");
            }
        }
    }

    #[test]
    fn a_small_step_back_does_not_date_commits_after_the_pause_that_follows() {
        let (step, hour) = (-6 * SECOND as i64, 3600 * SECOND as i64);
        let (timeline, last) = timeline(12, |seq| [0, step, hour][seq.clamp(9, 11) as usize - 9]);
        assert_eq!(timeline.seq_at(START + 20 * STEP, &last), 10);
    }

    #[test]
    fn dates_that_are_still_behind_are_not_believed() {
        let (timeline, last) = timeline(120, |seq| if seq >= 100 { -YEAR } else { 0 });
        assert_eq!(timeline.seq_at(START + 50 * STEP, &last), 50);
        assert_eq!(timeline.seq_at(START, &last), 0);
    }
}
