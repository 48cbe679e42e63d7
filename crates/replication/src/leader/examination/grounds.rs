//! Whether slow waits are grounds for an examination.
//!
//! One costs as many packets as several hundred commits a second. Crowded machines have slow waits all
//! the time, and would be examined for ever, which crowds them more. So use pays for examinations, and
//! the more a partition is in debt for them, the worse its waits must be. A busy partition, or one on
//! quiet machines, has no debt. See journal/replication/light-partitions.md.

use std::time::Duration;

use crate::probes::Harm;

/// So much of an examination is paid for by one use, in seconds.
const PRICE: f64 = 0.003;

/// A debt of up to this many seconds counts for nothing.
const ALLOWED: f64 = 1.0;

/// Each further second raises the harm that it takes by this many.
const BAR: f64 = 0.05;

/// A debt falls to about a third in the first of these, and the harm of a wait in the second.
const DEBT_FADES: Duration = Duration::from_secs(60);
const HARM_FADES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Grounds {
    /// In seconds of examination.
    debt: f64,
    /// The slow probes between examinations, and their recent harm in seconds.
    waits: Harm,
    recent: f64,
    entered: Duration,
}

impl Grounds {
    /// Enters the time since the last call, and the `uses` in it.
    pub fn enter(&mut self, uses: u64, examined_until: Duration, now: Duration) {
        let then = std::mem::replace(&mut self.entered, now);
        let examined = examined_until.min(now).saturating_sub(then);
        let left = |fades| (-(now - then).div_duration_f64(fades)).exp();
        let debt = self.debt * left(DEBT_FADES) + examined.as_secs_f64() - PRICE * uses as f64;
        self.debt = debt.max(0.0);
        self.recent *= left(HARM_FADES);
    }

    /// Until it is, any slow wait will do.
    pub fn is_in_debt(&self) -> bool {
        self.debt > ALLOWED
    }

    /// Takes a slow probe that waited from `since` until `now`, and says whether there are grounds.
    pub fn suffice_with(&mut self, since: Duration, now: Duration) -> bool {
        self.waits.add(since, now, true);
        self.recent += std::mem::take(&mut self.waits.total).as_secs_f64();
        self.recent >= BAR * (self.debt - ALLOWED)
    }
}
