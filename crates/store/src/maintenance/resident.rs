//! Keeps the whole process within the budget and its allowance, if the store was asked to.
//!
//! The store's accounts are close, but an allocator keeps a tenth to a third more than is in use,
//! depending on the traffic, and the rest of the process has buffers too. So what the store spends
//! falls steeply as the process nears its limit: the holes that this frees stop the growth.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::Maintenance;
use crate::env::{Pool, trim_heap};
use crate::shared::Part;

/// How far above its budget a process is when the store has given up all that it will. It is short
/// of the 128 MiB that are promised, since memory is looked at only now and then.
const ALLOWANCE: u64 = 104 << 20;

/// A trim holds up other threads' allocations for up to 300 ms a gigabyte. So it comes only this far
/// above the budget, and then this seldom.
const TRIMS: [(u64, Duration); 2] =
    [(ALLOWANCE, Duration::from_secs(30)), (116 << 20, Duration::from_secs(1))];

/// How fast a past resident size is forgotten, in bytes a tick.
const PEAK_DECAY: u64 = 32 << 10;

/// What a written shard takes outside the budget, with a table or two, at the height of a checkpoint.
const SHARD_BYTES: u64 = 2 << 10;

/// The allowance has room for that much of so many shards.
const FREE_SHARDS: u64 = 8192;

/// How much of `budget` to leave unspent in a process of `resident` bytes: at most half. Room for
/// `shards` is left beforehand, since a heap that has once held the whole budget does not shrink.
fn withheld(budget: u64, resident: u64, shards: u64) -> u64 {
    let calm = (budget / 8 * 7).saturating_add(ALLOWANCE);
    let for_shards = shards.saturating_sub(FREE_SHARDS) * SHARD_BYTES;
    (4 * resident.saturating_sub(calm) + for_shards).min(budget / 2)
}

impl Maintenance {
    pub(super) fn watch_resident(self: &Arc<Self>, now: Duration) {
        let Some(resident) = self.shared.options.resident.map(|resident| resident()) else {
            return;
        };
        let budget = self.shared.options.memory;
        let shards = self.written_shards.load(Ordering::Relaxed);
        // A trim lowers the resident size at once. Spending that would bring on the next trim.
        let peak = &self.resident_peak;
        let recent = resident.max(peak.load(Ordering::Relaxed).saturating_sub(PEAK_DECAY));
        // More would withhold no more, and only take longer to forget.
        peak.store(recent.min(budget.saturating_add(ALLOWANCE)), Ordering::Relaxed);
        self.shared.forest.withhold(withheld(budget, recent, shards));

        // After a burst, the allocator may be holding on to far more than the store can give up.
        let last_trim = &self.last_trim;
        let since = now.saturating_sub(Duration::from_micros(last_trim.load(Ordering::Relaxed)));
        if TRIMS.iter().any(|&(above, gap)| resident.saturating_sub(above) > budget && since >= gap)
        {
            last_trim.store(now.as_micros() as u64, Ordering::Relaxed);
            self.spawn(Pool::Background, |this| {
                this.shared.forest.rebalance();
                trim_heap();
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::policy::Budget;
    use super::*;

    #[test]
    fn however_much_is_withheld_logs_are_flushed_before_commits_wait_and_fit_the_rest() {
        let budget = Budget(256 << 20);
        for (resident, shards) in (0..500).flat_map(|mib| [(mib << 20, 4096), (mib << 20, 65_536)])
        {
            let withheld = withheld(budget.0, resident, shards);
            let push_back = budget.push_back(withheld);
            assert!(budget.logs(0, withheld) < push_back.start);
            assert!(push_back.end + withheld <= budget.0);
        }
    }
}
