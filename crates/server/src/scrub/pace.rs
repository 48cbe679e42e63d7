//! Spreads background work over time.

use std::time::{Duration, Instant};

/// Timers are coarse, so this much unused time may be made up for.
const SLACK: Duration = Duration::from_millis(20);

/// Holds work to a rate. Time spent idle earns no burst later.
pub struct Pace {
    bytes_per_second: u64,
    free_at: Instant,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), free_at: Instant::now() }
    }

    /// Books `bytes`, and says how long to wait before moving them.
    pub fn book(&mut self, bytes: u64) -> Duration {
        let now = Instant::now();
        let start = self.free_at.max(now - SLACK);
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        start.saturating_duration_since(now)
    }
}
