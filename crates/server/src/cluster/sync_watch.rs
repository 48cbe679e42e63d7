//! Tells a disk that is slow from a node that is only busy.

use std::time::Duration;

use shardroot_store::{Stats, Store};
use tokio::time::Instant;

/// How much of the past is judged at a time.
const SPELL: Duration = Duration::from_millis(200);
/// A sound disk ends a sync within this, and the time that its bytes take.
const QUICK: Duration = Duration::from_millis(10);
const BYTES_A_SECOND: f64 = 100e6;

pub struct SyncWatch {
    began: Instant,
    before: Stats,
    are_quick: bool,
}

impl SyncWatch {
    pub fn new() -> Self {
        Self { began: Instant::now(), before: Stats::default(), are_quick: false }
    }

    /// Whether the last spell had syncs, and they were quick.
    pub fn are_quick(&mut self, store: &Store, now: Instant) -> bool {
        if now >= self.began + SPELL {
            let after = store.log_stats();
            self.are_quick = were_quick(&self.before, &after);
            (self.began, self.before) = (now, after);
        }
        self.are_quick
    }
}

fn were_quick(before: &Stats, after: &Stats) -> bool {
    let (syncs, bytes) = (after.syncs - before.syncs, after.record_bytes - before.record_bytes);
    let allowed = QUICK * syncs as u32 + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
    syncs > 0 && after.sync_time - before.sync_time < allowed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_are_judged_by_their_bytes_and_a_hung_disk_is_not_quick() {
        let are_quick = |syncs, millis, mib: u64| {
            let mut after = Stats::default();
            (after.syncs, after.record_bytes) = (syncs, mib << 20);
            after.sync_time = Duration::from_millis(millis);
            were_quick(&Stats::default(), &after)
        };
        assert!(are_quick(100, 200, 1) && are_quick(4, 200, 32));
        assert!(!are_quick(4, 200, 1) && !are_quick(0, 0, 32));
    }
}
