//! Tells background work when commits are waiting for the disk, so that it can give way.
//!
//! A shared or throttled disk has slow spells of some seconds. Merges, checkpoints and removals
//! are half of a busy store's disk work, and can be that late at no cost, so they leave those spells
//! to the commit log. They do so only until they lag.

use std::time::Duration;

use parking_lot::Mutex;

/// A sync that takes this much longer than the quickest recent one has waited in a queue.
const QUEUED: Duration = Duration::from_millis(3);
/// The disk counts as congested for this long after such a sync.
const HOLD: Duration = Duration::from_millis(40);
/// The quickest time is forgotten at this fraction of the time that passes, so a disk that has
/// become slower for good stops counting as congested: by 3 ms in half a minute.
const FORGETTING: u32 = 10_000;

#[derive(Default)]
pub(crate) struct Congestion(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The quickest recent sync, as of the last one's end.
    quickest: Option<(Duration, Duration)>,
    until: Duration,
}

impl Congestion {
    /// Hears of a sync of the commit log that has just ended.
    pub fn synced(&self, took: Duration, now: Duration) {
        let mut seen = self.0.lock();
        let faded = |(quickest, at)| took.min(quickest + now.saturating_sub(at) / FORGETTING);
        let quickest = seen.quickest.map_or(took, faded);
        seen.quickest = Some((quickest, now));
        if took > quickest + QUEUED {
            seen.until = now + HOLD;
        }
    }

    /// How long work that can wait should leave the disk alone.
    pub fn left(&self, now: Duration) -> Duration {
        self.0.lock().until.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_spell_is_congestion_and_a_slow_disk_is_not() {
        let (congestion, ms) = (Congestion::default(), Duration::from_millis);
        let left_after = |took, now| {
            congestion.synced(ms(took), ms(now));
            congestion.left(ms(now))
        };
        assert_eq!(left_after(20, 100), Duration::ZERO, "nothing quicker is known");
        assert_eq!(left_after(1, 200), Duration::ZERO);
        assert_eq!(left_after(7, 300), HOLD);
        assert_eq!(left_after(1, 310), HOLD - ms(10));
        let congested = (1..60).take_while(|second| left_after(7, 310 + 1000 * second) == HOLD);
        assert_eq!(congested.count(), 29, "seconds until 7 ms is taken as the disk's own speed");
    }
}
