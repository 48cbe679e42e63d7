//! How old each commit is, by time that this copy of the store has seen pass.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Stopwatch;
use super::points::{Points, SECOND};
use crate::Seq;
use crate::env::Clock;

/// Maps an age to a `seq`. Whatever the store deletes for its age is judged by this, and never by
/// a date, so no setting of any wall clock makes a commit look older than it is.
///
/// Each copy of a partition keeps its own, from when it sees each commit. So a change of leader
/// loses no time, and no copy relies on another's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ages {
    stopwatch: Stopwatch,
    /// On the stopwatch's time.
    points: Points,
}

impl Ages {
    /// The ages of commits of which only `dates` are known, the last as of now.
    pub(crate) fn dated(dates: Points) -> Self {
        Self { stopwatch: Stopwatch::dated(dates.last().0), points: dates }
    }

    /// Lets time pass, and notes that the commits up to `seq` exist.
    pub(crate) fn advance(&mut self, clock: &dyn Clock, seq: Seq) {
        self.stopwatch = self.stopwatch.resume(clock);
        let now = self.stopwatch.micros();
        if seq > self.points.last().1 {
            // The newest point moves on until it is a second past the one before it.
            if let [.., before, _] = self.points.all()
                && now < before.0.saturating_add(SECOND)
            {
                self.points.truncate(self.points.all().len() - 1);
            }
            self.points.push(now, seq);
        }
    }

    /// The least age that commit `seq` had at the last [`advance`](Self::advance).
    pub(crate) fn of(&self, seq: Seq) -> Duration {
        let points = self.points.all();
        let noted = points.get(points.partition_point(|point| point.1 < seq));
        Duration::from_micros(
            noted.map_or(0, |point| self.stopwatch.micros().saturating_sub(point.0)),
        )
    }

    /// A `seq` whose commits were all at least `age` old when this was last brought up to date.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        let age = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
        self.stopwatch.micros().checked_sub(age).map_or(0, |time| self.points.seq_by(time))
    }
}
