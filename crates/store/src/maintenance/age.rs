//! Which commits are old enough for what they wrote to be deleted.

use std::time::Duration;

use crate::shared::Shared;
use crate::{Seq, Store};

/// A commit's age is noted up to this long after its date.
const LAG: Duration = Duration::from_secs(1);

impl Shared {
    /// A `seq` whose commits were made by a date, by their own dates and also by their ages.
    pub fn seq_at(&self, wall_micros: u64) -> Seq {
        let dated = self.ledger.lock().catalog.seq_at(wall_micros);
        let age = Duration::from_micros(self.env.clock.wall_micros().saturating_sub(wall_micros));
        age.checked_sub(LAG).map_or(dated, |age| dated.min(self.seq_older_than(age)))
    }
}

impl Store {
    /// A `seq` whose commits are all at least `age` old, whatever any wall clock says or said. It
    /// may be early by a second or 2% of `age`, and by any time that the machine was down.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.core.seq_older_than(age)
    }
}
