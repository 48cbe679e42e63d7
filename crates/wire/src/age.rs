//! Time that has passed, where to count too little would be unsafe.

use std::time::{Duration, Instant, SystemTime};

/// A moment by both of the machine's clocks. The monotonic one stands while the machine is suspended,
/// and the other may be set back, so whichever has counted more is believed.
#[derive(Clone, Copy, Debug)]
pub struct Age(Instant, SystemTime);

impl Age {
    /// One that begins now.
    pub fn zero() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// Whether it has reached `limit`.
    pub fn is_over(&self, limit: Duration) -> bool {
        self.0.elapsed() >= limit || self.1.elapsed().is_ok_and(|it| it >= limit)
    }
}
