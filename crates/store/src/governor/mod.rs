//! Decides how fast things go, and how much memory they may hold. Nothing here does I/O, or knows
//! of the parts that it paces.

mod congestion;
mod memory;
mod retry;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use memory::{Charge, Memory, Use};
pub(crate) use retry::{Backoff, Retry};

use self::congestion::Congestion;

pub(crate) struct Governor {
    pub memory: Memory,
    pub congestion: Congestion,
    opened: Duration,
    /// When the last batch was saved, in microseconds; 0 before the first.
    last_batch: AtomicU64,
}

impl Governor {
    pub fn new(budget: u64, now: Duration) -> Self {
        let (memory, congestion) = (Memory::new(budget), Congestion::default());
        Self { memory, congestion, opened: now, last_batch: AtomicU64::new(0) }
    }

    pub fn note_batch(&self, now: Duration) {
        self.last_batch.store((now.as_micros() as u64).max(1), Ordering::Relaxed);
    }

    /// Whether no batch has been saved since the store was opened.
    pub fn is_untouched(&self) -> bool {
        self.last_batch.load(Ordering::Relaxed) == 0
    }

    /// How long it is since the last batch, or else since the store was opened.
    pub fn quiet(&self, now: Duration) -> Duration {
        let last_batch = Duration::from_micros(self.last_batch.load(Ordering::Relaxed));
        now.saturating_sub(last_batch.max(self.opened))
    }
}
