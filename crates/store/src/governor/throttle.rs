//! The one brake on commits.

use std::time::Duration;

/// Commits get this many bytes a second when the pressure is halfway to its limit.
const HALFWAY_RATE: f64 = 200e6;

/// At the limit they still crawl, so that deletes get through.
const MOST_PRESSURE: f64 = 0.999;

/// No batch is waited for longer than this, and the pressure is looked at again after each step.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(2);

/// Spaces commits out. The rate falls smoothly from unlimited to a crawl as the pressure rises from
/// 0 to 1, so a writer that is too fast settles where the background work can keep up.
///
/// What is owed is bytes, and not time: one large batch can raise the pressure to its limit, and
/// the wait for it must end as soon as its flush has.
#[derive(Default)]
pub(super) struct Throttle {
    /// How long commits have waited in all.
    pub held: Duration,
    is_holding: bool,
    /// Bytes that have yet to be waited for.
    owed: f64,
    /// When `owed` was last brought up to date, and last added to.
    settled_at: Duration,
    charged_at: Duration,
    /// What commits had added as of the last charge.
    grown: u64,
}

impl Throttle {
    /// Charges for what commits have added since the last call, and gives how long they must wait
    /// before the next. With `stops` they wait whatever is owed.
    pub fn wait(&mut self, pressure: f64, stops: bool, grown: u64, now: Duration) -> Duration {
        let pressure = pressure.min(MOST_PRESSURE);
        let seconds_per_byte = pressure / (1.0 - pressure) / HALFWAY_RATE;
        let passed = now.saturating_sub(std::mem::replace(&mut self.settled_at, now));
        if self.is_holding {
            self.held += passed.min(2 * STEP);
            self.owed = (self.owed - passed.as_secs_f64() / seconds_per_byte).max(0.0);
        }
        if grown > self.grown {
            self.owed += (grown - std::mem::replace(&mut self.grown, grown)) as f64;
            self.charged_at = now;
        }
        let mut wait = Duration::from_secs_f64(self.owed * seconds_per_byte).min(STEP);
        if wait.is_zero() || now >= self.charged_at + LONGEST_HOLD {
            (self.owed, wait) = (0.0, Duration::ZERO);
        }
        self.is_holding = stops || !wait.is_zero();
        if stops { STEP } else { wait }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that a writer who never pauses by itself gets through in a second.
    fn rate(pressure: f64) -> u64 {
        let (mut throttle, mut grown, mut now) = (Throttle::default(), 0, Duration::ZERO);
        while now < Duration::from_secs(1) {
            let wait = throttle.wait(pressure, false, grown, now);
            grown += if wait.is_zero() { 100_000 } else { 0 };
            now += wait;
        }
        (grown as f64 / 1e6).round() as u64
    }

    #[test]
    fn the_rate_falls_smoothly_as_the_pressure_rises() {
        assert_eq!([0.2, 0.5, 0.8, 0.99].map(rate), [800, 200, 50, 2]);
    }
}
