//! How much work the store may hold: as much as it answers within a target.
//!
//! The target lies above what a commit takes with no queue, so a slow disk or a long link costs no
//! throughput. Each spell is judged by its quickest answer, since only a standing queue raises that.

use std::time::Duration;

use tokio::time::Instant;

/// The queue that a commit may meet beside a light caller, and among equals. Longer ones make for
/// larger batches, which cost less a commit.
const SHORT_QUEUE: Duration = Duration::from_millis(6);
const LONG_QUEUE: Duration = Duration::from_millis(100);

const SPELL: Duration = Duration::from_millis(10);
/// A window that has grown fills at once, and the first work to enter it still meets the old queue.
const FILLING: Duration = Duration::from_millis(1);
/// Once in so many spells the queue is cut short, since a disk that has got faster shows only then.
const PROBE_EVERY: u32 = 50;
/// About 130 commits, which are too few to count as a queue.
const SMALLEST: u64 = 256 << 10;
/// A window that is not used shrinks to this, so that a flood's first instant cannot fill the store.
const RESTING: u64 = 2 << 20;

pub(super) struct Window {
    size: u64,
    /// What a commit takes with no queue.
    bare: Duration,
    /// When this spell began, its quickest answer, and the most that the store has held in it.
    began: Instant,
    quickest: Duration,
    most: u64,
    spells: u32,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        let (bare, quickest) = (Duration::MAX, Duration::MAX);
        Self { size: RESTING, bare, began: now, quickest, most: 0, spells: 0 }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Notes the answer to work that was `taken` then. With it the store has `held` so much.
    pub fn answered(&mut self, taken: Instant, now: Instant, held: u64, is_short: bool) {
        self.most = self.most.max(held);
        // Earlier work says nothing of the present size.
        if taken < self.began {
            return;
        }
        self.quickest = self.quickest.min(now - taken);
        if now >= self.began + SPELL {
            self.resize(if is_short { SHORT_QUEUE } else { LONG_QUEUE });
            self.spells = (self.spells + 1) % PROBE_EVERY;
            if is_short && self.spells == 0 && self.bare > SHORT_QUEUE {
                self.size = SMALLEST.max(self.size / 3);
            }
            tracing::trace!(self.size, self.most, ?self.quickest, ?self.bare, is_short);
            (self.began, self.quickest, self.most) = (now + FILLING, Duration::MAX, 0);
        }
    }

    fn resize(&mut self, queue: Duration) {
        if self.quickest < self.bare || self.most.min(self.size) <= SMALLEST {
            self.bare = self.quickest;
        }
        let factor = (self.bare * 3 / 2 + queue).div_duration_f64(self.quickest).clamp(0.25, 2.0);
        let used = if factor < 1.0 { self.size.min(self.most) } else { self.size };
        self.size = ((used as f64 * factor) as u64).clamp(SMALLEST, RESTING.max(2 * self.most));
    }
}
