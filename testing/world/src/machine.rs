//! A machine's clocks.

use std::time::Duration;

use crate::stage::Machine;

/// Nanoseconds since the world began.
pub type Time = u64;

/// When a world begins. It is long past, so no file's real time is ever behind a guest's clock.
const BEGINNING: Duration = Duration::from_secs(1_600_000_000);
const MILLION: i128 = 1_000_000;

pub struct Clock {
    /// The monotonic clock showed `then` at the world's time `since`.
    since: Time,
    then: Duration,
    drift_ppm: i64,
    /// What the time of day is ahead of the monotonic clock by.
    booted: Duration,
}

impl Clock {
    /// No two machines have been up for equally long.
    pub fn of(machine: Machine) -> Self {
        let then = Duration::from_secs(1000 + 7919 * u64::from(machine.0) % 50_000);
        Self { since: 0, then, drift_ppm: 0, booted: BEGINNING - then }
    }

    pub fn monotonic(&self, now: Time) -> Duration {
        let passed = i128::from(now - self.since) * self.rate() / MILLION;
        self.then + Duration::from_nanos(passed as u64)
    }

    pub fn wall(&self, now: Time) -> Duration {
        self.booted + self.monotonic(now)
    }

    /// The world's time once `span` has passed on this clock, if that ever comes.
    pub fn after(&self, now: Time, span: Duration) -> Option<Time> {
        now.checked_add((span.as_nanos() as i128 * MILLION / self.rate() + 1).try_into().ok()?)
    }

    pub fn set(&mut self, now: Time, step_micros: i64, drift_ppm: i64) {
        (self.then, self.since, self.drift_ppm) = (self.monotonic(now), now, drift_ppm);
        let step = Duration::from_micros(step_micros.unsigned_abs());
        self.booted = if step_micros < 0 { self.booted - step } else { self.booted + step };
    }

    fn rate(&self) -> i128 {
        MILLION + i128::from(self.drift_ppm)
    }
}
