//! The harm that a leader has done, less what its followers' own troubles excuse.

use std::time::Duration;

use crate::probes::MOST_HARM;

/// In seconds of harm. It takes three waits at least to get here.
const LIMIT: f64 = 0.8;
const _: () = assert!(2.0 * MOST_HARM.as_secs_f64() < LIMIT);

/// A leader must do this many times the harm that its followers do, or its balance falls.
const MARGIN: f64 = 3.0;

/// The most that the followers' troubles excuse in advance. Where all are noisy, each has bad runs.
const CREDIT: f64 = 0.8;

/// A balance moves toward nothing by this much a second.
const LEAK: f64 = 0.04;

/// Beyond one wait's harm, it rises by at most this much a second. So a sickness must also last.
const RISE: f64 = 0.5;

/// A trend falls to about a third in this many seconds.
const TREND_FADES: f64 = 2.0;

#[derive(Default)]
pub(super) struct Account {
    balance: f64,
    /// How much of the balance is a rise that time has not yet allowed for.
    sudden: f64,
    /// How the balance has lately changed, whatever it stands at.
    trend: f64,
    /// Both totals when they were last entered, and when that was.
    entered: Option<(Duration, Duration, Duration)>,
}

impl Account {
    /// Enters what the totals of its `own` harm and `theirs` have gained since the last call.
    pub fn enter(&mut self, own: Duration, theirs: Duration, now: Duration) {
        let Some((own_then, theirs_then, then)) = self.entered.replace((own, theirs, now)) else {
            return;
        };
        let seconds = (now - then).as_secs_f64();
        let leaked = LEAK * seconds;
        let kept = self.balance - self.balance.clamp(-leaked, leaked);
        // A follower that restarts counts from nothing again.
        let gain = |total: Duration, before| total.saturating_sub(before).as_secs_f64();
        let change = gain(own, own_then) - MARGIN * gain(theirs, theirs_then);
        let sudden = (self.sudden - RISE * seconds).max(0.0);
        let change = change.min(MOST_HARM.as_secs_f64() - sudden);
        self.sudden = (sudden + change).max(0.0);
        self.trend = (self.trend * (-seconds / TREND_FADES).exp() + change).max(-CREDIT / 2.0);
        self.balance = (kept + change).clamp(-CREDIT, 1.5 * LIMIT);
    }

    /// Whether it has lately gained more than a short wait or two.
    pub fn is_rising(&self) -> bool {
        self.trend >= LIMIT / 6.0
    }

    pub fn is_overdrawn(&self) -> bool {
        self.balance >= LIMIT
    }
}
