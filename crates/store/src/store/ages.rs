//! Which commits are old enough for what they wrote to be deleted.

use std::time::Duration;

use crate::{Error, Result, Seq, Store};

/// A commit's age is noted up to this long after its date.
const LAG: Duration = Duration::from_secs(1);

/// How far the store had come by a date.
struct Reached {
    /// By the commits' dates, and also by their ages.
    sure: Seq,
    /// The same, but those whose ages were [not counted](crate::catalog::Ages::uncounted) go by
    /// their dates alone.
    trusting: Seq,
}

impl Store {
    /// A `seq` whose commits were all made by `wall_micros`, in microseconds since 1970. Their
    /// dates must say so, and so must their ages: see [`seq_older_than`](Self::seq_older_than).
    /// What release 0.1.0 saved counts as new at the upgrade.
    pub fn seq_at(&self, wall_micros: u64) -> Seq {
        self.reached(wall_micros, Duration::ZERO).sure
    }

    /// As [`seq_at`](Self::seq_at), for a caller on another machine, by whose clock that time is
    /// `age` ago. If that clock is ahead, the date is too late, and the age is still right. So a date
    /// without one is invalid. So is a date among commits that have no ages.
    pub fn seq_at_remote(&self, wall_micros: u64, age: Option<Duration>) -> Result<Seq> {
        let why = "that time may be from a clock that is ahead: send how long ago it was as \
                   time_ago_micros, or 0 there to have it believed, at the risk of deleting early";
        let age = age.ok_or_else(|| Error::Invalid(why.into()))?;
        match self.reached(wall_micros, age) {
            Reached { sure, trusting } if sure < trusting => Err(Error::Invalid(format!(
                "this store began under release 0.1.0, and has only dates for that time, which a \
                 clock that jumped makes too early: ask by age, or take seq {trusting} if its clocks \
                 were right, as from_history does"
            ))),
            reached => Ok(reached.sure),
        }
    }

    /// As [`seq_at_remote`](Self::seq_at_remote), but it believes the dates of commits that have no
    /// ages. It is late if the clock jumped forward while release 0.1.0 ran.
    pub fn seq_trusting_dates(&self, wall_micros: u64, age: Duration) -> Seq {
        self.reached(wall_micros, age).trusting
    }

    /// A `seq` whose commits are all at least `age` old, whatever any wall clock says or said. It
    /// may be early by a second or 2% of `age`, and by any time that the machine was down.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.core.seq_older_than(age)
    }

    /// The date is at least so long `ago`, whatever this machine's clock says.
    fn reached(&self, wall_micros: u64, ago: Duration) -> Reached {
        let dated = self.core.ledger.lock().catalog.seq_at(wall_micros);
        let ages = self.core.ages();
        let here =
            Duration::from_micros(self.core.env.clock.wall_micros().saturating_sub(wall_micros));
        let aged = ago.max(here).checked_sub(LAG).map_or(dated, |age| ages.seq_older_than(age));
        Reached { sure: dated.min(aged), trusting: dated.min(aged.max(ages.uncounted())) }
    }
}
