//! Spaces out the tries of work that keeps failing.

use std::time::Duration;

/// Waits that double, from a tenth of a second to half a minute. Damage does not pass by itself,
/// so there they go on to an hour.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub fn next(&mut self, is_damaged: bool) -> Duration {
        let longest = Duration::from_secs(if is_damaged { 3600 } else { 30 });
        self.0 = (2 * self.0).clamp(Duration::from_millis(100), longest);
        self.0
    }
}

/// When work that failed may be tried again.
#[derive(Default)]
pub(crate) struct Retry {
    backoff: Backoff,
    /// If the last try failed: when the next may start.
    pub due: Option<Duration>,
}

impl Retry {
    pub fn ended(&mut self, succeeded: bool, now: Duration) {
        match succeeded {
            true => *self = Self::default(),
            false => self.due = Some(now + self.backoff.next(false)),
        }
    }
}
