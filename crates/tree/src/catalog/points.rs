//! A rising map from time to `seq`, for as long as a store lives, in a few thousand points.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Seq;

pub(super) const SECOND: u64 = 1_000_000;
pub(super) const MOST_POINTS: usize = 4096;
/// Thinning opens no gap wider than this fraction of its age.
pub(super) const SPACING: u64 = 64;

/// Pairs of a time in microseconds and a `seq` that had been reached by then. Old ones are thinned
/// out, which can only make an answer earlier: by up to 2% of the time's age.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Points(Arc<Vec<(u64, Seq)>>);

impl Points {
    /// Every point, oldest first.
    pub fn all(&self) -> &[(u64, Seq)] {
        &self.0
    }

    /// The newest point, or zeros.
    pub fn last(&self) -> (u64, Seq) {
        self.0.last().copied().unwrap_or_default()
    }

    /// How many of the points are at or before `time`.
    pub fn count_by(&self, time: u64) -> usize {
        self.0.partition_point(|point| point.0 <= time)
    }

    /// The last `seq` that is known to have been reached by `time`.
    pub fn seq_by(&self, time: u64) -> Seq {
        self.0[..self.count_by(time)].last().map_or(0, |point| point.1)
    }

    /// Keeps the `count` oldest points.
    pub fn truncate(&mut self, count: usize) {
        Arc::make_mut(&mut self.0).truncate(count);
    }

    /// Adds a point that is no earlier than the last.
    pub fn push(&mut self, time: u64, seq: Seq) {
        debug_assert!(time >= self.last().0, "points rise");
        let points = Arc::make_mut(&mut self.0);
        points.push((time, seq));
        if points.len() > MOST_POINTS {
            let mut kept = vec![points[0]];
            for pair in points[1..].windows(2) {
                let (before, after) = (kept[kept.len() - 1].0, pair[1].0);
                let gap = after.saturating_sub(before);
                kept.extend((gap > time.saturating_sub(after) / SPACING).then_some(pair[0]));
            }
            kept.extend(points.last());
            *points = kept;
        }
    }
}
