//! Which commits are old enough for what they wrote to be deleted.

use std::time::Duration;

use crate::shared::Shared;
use crate::{Error, Result, Seq, Store};

/// A commit's age is noted up to this long after its date.
const LAG: Duration = Duration::from_secs(1);
/// A date that is further ahead than this comes from a wrong clock.
const MOST_AHEAD: Duration = Duration::from_secs(60);

impl Shared {
    /// A `seq` whose commits were made by a date, by their own dates and also by their ages.
    pub fn seq_at(&self, wall_micros: u64) -> Seq {
        let dated = self.ledger.lock().catalog.seq_at(wall_micros);
        let age = Duration::from_micros(self.env.clock.wall_micros().saturating_sub(wall_micros));
        age.checked_sub(LAG).map_or(dated, |age| dated.min(self.ages().seq_dated_before(age)))
    }
}

impl Store {
    /// As [`seq_at`](Self::seq_at), for a caller on another machine, by whose clock that time is
    /// `age` ago. If that clock is ahead, the date is too late, and the age is still right.
    pub fn seq_at_remote(&self, wall_micros: u64, age: Option<Duration>) -> Result<Seq> {
        let ahead = wall_micros.saturating_sub(self.core.env.clock.wall_micros());
        if age.is_none() && Duration::from_micros(ahead) > MOST_AHEAD {
            return Err(Error::Invalid(format!(
                "that time is {} s ahead of this node's clock: check both clocks, or ask by age",
                ahead / 1_000_000
            )));
        }
        let by_age =
            age.and_then(|age| Some(self.core.ages().seq_dated_before(age.checked_sub(LAG)?)));
        Ok(self.seq_at(wall_micros).min(by_age.unwrap_or(Seq::MAX)))
    }

    /// A `seq` whose commits are all at least `age` old, whatever any wall clock says or said. It
    /// may be early by a second or 2% of `age`, and by any time that the machine was down.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.core.seq_older_than(age)
    }
}
