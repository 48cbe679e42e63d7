//! How fast things go: retries of failed work, and commits when the work is behind.

use std::ops::Range;
use std::time::Duration;

/// Commits get this many bytes a second when the pressure is halfway to its limit.
const HALFWAY_RATE: f64 = 200e6;

/// At the limit they still crawl, so that deletes get through.
const MOST_PRESSURE: f64 = 0.999;

const LONGEST_HOLD: Duration = Duration::from_secs(1);

/// Waits that double, from a tenth of a second to half a minute. Damage does not pass by itself,
/// so there they go on to an hour.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff(Duration);

/// Spaces commits out. The rate falls smoothly from unlimited to a crawl as the pressure rises from
/// 0 to 1, so a writer that is too fast settles where the background work can keep up.
#[derive(Default)]
pub(super) struct Throttle {
    /// When the bytes so far have been paid for.
    paid_at: Duration,
    /// The time charged in all.
    pub total: Duration,
}

impl Backoff {
    pub fn next(&mut self, is_damaged: bool) -> Duration {
        let longest = Duration::from_secs(if is_damaged { 3600 } else { 30 });
        self.0 = (2 * self.0).clamp(Duration::from_millis(100), longest);
        self.0
    }
}

/// How far `level` is through `range`, from 0 to 1.
pub(super) fn pressure(level: u64, range: Range<u64>) -> f64 {
    (level.saturating_sub(range.start) as f64 / (range.end - range.start).max(1) as f64).min(1.0)
}

impl Throttle {
    /// Charges for `bytes` of commits, and gives how long the next ones must wait.
    pub fn charge(&mut self, bytes: u64, pressure: f64, now: Duration) -> Duration {
        let pressure = pressure.min(MOST_PRESSURE);
        let cost = bytes as f64 / HALFWAY_RATE * pressure / (1.0 - pressure);
        let start = self.paid_at.max(now);
        self.paid_at = (start + Duration::from_secs_f64(cost)).min(now + LONGEST_HOLD);
        self.total += self.paid_at.saturating_sub(start);
        self.paid_at - now
    }
}
