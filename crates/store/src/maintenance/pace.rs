//! How fast commits go when background work is behind.

use std::ops::Range;
use std::time::Duration;

use super::policy::Budget;
use crate::tree::Forest;

/// Commits get this many bytes a second when the pressure is halfway to its limit.
const HALFWAY_RATE: f64 = 200e6;

/// At the limit they still crawl, so that deletes get through.
const MOST_PRESSURE: f64 = 0.999;

/// No batch is waited for longer than this, and the pressure is looked at again after each slice.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
const SLICE: Duration = Duration::from_millis(2);

/// How much of the machine a flush or a merge leaves to commits. The default is none.
#[derive(Clone, Copy, Default)]
pub(super) struct Rest {
    /// Seconds of rest for each second of work.
    pub share: f64,
    /// Until this time it also rests while the disk is congested.
    pub gives_way_until: Duration,
}

/// Spaces commits out. The rate falls smoothly from unlimited to a crawl as the pressure rises from
/// 0 to 1, so a writer that is too fast settles where the background work can keep up.
///
/// What is owed is bytes, and not time: one large batch can raise the pressure to its limit, and
/// the wait for it must end as soon as its flush has.
#[derive(Default)]
pub(super) struct Throttle {
    /// From 0 to 1: how far merges are behind.
    pub merges: f64,
    /// From 0 to 1: how far the work that makes room on the disk is behind.
    pub space: f64,
    /// Bytes of log that no flush can free.
    pub stuck: u64,
    /// How long commits have waited in all.
    pub held: Duration,
    /// Bytes that have yet to be waited for.
    owed: f64,
    /// When `owed` was last brought up to date, and last added to.
    settled_at: Duration,
    charged_at: Duration,
    /// The logs' growth as of the last charge.
    grown: u64,
}

/// How far `level` is through `range`, from 0 to 1.
pub(super) fn pressure(level: u64, range: Range<u64>) -> f64 {
    (level.saturating_sub(range.start) as f64 / (range.end - range.start).max(1) as f64).min(1.0)
}

impl Throttle {
    /// From 0, when commits run freely, to 1, when they crawl.
    pub fn pressure(&self, forest: &Forest) -> f64 {
        let logs = forest.log_memory().saturating_sub(self.stuck);
        let memory = pressure(logs, Budget(forest.memory()).push_back(forest.withheld()));
        memory.max(self.merges).max(self.space)
    }

    /// Charges for what the logs have grown by, and gives how long commits must wait before this
    /// is asked again.
    pub fn wait(&mut self, forest: &Forest, now: Duration) -> Duration {
        let pressure = self.pressure(forest).min(MOST_PRESSURE);
        let seconds_per_byte = pressure / (1.0 - pressure) / HALFWAY_RATE;
        let passed = now.saturating_sub(std::mem::replace(&mut self.settled_at, now));
        if self.owed > 0.0 {
            self.held += passed.min(2 * SLICE);
            self.owed = (self.owed - passed.as_secs_f64() / seconds_per_byte).max(0.0);
        }
        let grown = forest.log_growth();
        if grown > self.grown {
            self.owed += (grown - std::mem::replace(&mut self.grown, grown)) as f64;
            self.charged_at = now;
        }
        let wait = Duration::from_secs_f64(self.owed * seconds_per_byte).min(SLICE);
        if wait.is_zero() || now >= self.charged_at + LONGEST_HOLD {
            self.owed = 0.0;
            return Duration::ZERO;
        }
        wait
    }
}
