//! Keeps the whole process within the budget and its allowance, if the store was asked to.
//!
//! The store's accounts are close, but an allocator takes more than is asked of it, and the rest of
//! the process has buffers too. The store leaves that *overhead* unspent.
//!
//! What the store frees stays resident, ready for its next use. So the overhead is measured from
//! the most that the store has spent. Measured from what it spends now, each cut would look like
//! more overhead, and call for the next.

use std::sync::Arc;
use std::time::Duration;

use super::Maintenance;
use crate::env::{Pool, trim_heap};
use crate::shared::Part;

/// How far above its budget a process may be without a trim. It is short of the 128 MiB that are
/// promised, since memory is looked at only now and then.
const ALLOWANCE: u64 = 104 << 20;

/// The store stops growing this far short of that: a share of the budget, up to a size. The overhead
/// goes on rising for minutes, in blocks that the store's holes cannot serve.
const HEADROOM_SHARE: u64 = 5;
const MOST_HEADROOM: u64 = 256 << 20;

/// It shrinks only once all but this share of the headroom is gone.
const LAST_SHARE: u64 = 4;

/// A trim holds up other threads' allocations for up to 300 ms a gigabyte. So it comes only this far
/// above the budget, and then this seldom.
const TRIMS: [(u64, Duration); 2] =
    [(ALLOWANCE, Duration::from_secs(30)), (116 << 20, Duration::from_secs(1))];

/// What a written shard takes outside the budget, with a table or two, at the height of a checkpoint.
const SHARD_BYTES: u64 = 2 << 10;

/// The allowance has room for that much of so many shards.
const FREE_SHARDS: u64 = 8192;

/// What is known of the heap.
#[derive(Default)]
pub(super) struct Heap {
    /// The most that the store has spent since the last trim.
    most_spent: u64,
    trimmed_at: Duration,
}

impl Heap {
    /// How much of `budget` to leave unspent in a process of `resident` bytes: at most half. Room
    /// for `shards` is left beforehand, since the heap does not shrink when a checkpoint needs it.
    fn withheld(&mut self, budget: u64, spent: u64, resident: u64, shards: u64) -> u64 {
        self.most_spent = self.most_spent.max(spent);
        let for_shards = shards.saturating_sub(FREE_SHARDS) * SHARD_BYTES;
        let overhead = resident.saturating_sub(self.most_spent);
        let leaving = |headroom: u64| (overhead + headroom).saturating_sub(ALLOWANCE) + for_shards;
        let headroom = (budget / HEADROOM_SHARE).min(MOST_HEADROOM);
        let unspent = budget.saturating_sub(self.most_spent);
        unspent.clamp(leaving(headroom / LAST_SHARE), leaving(headroom)).min(budget / 2)
    }

    /// Whether to trim now, in a process that is `excess` bytes above its budget.
    fn starts_trim(&mut self, excess: u64, now: Duration) -> bool {
        let is_due = |&(above, gap)| excess > above && now >= self.trimmed_at + gap;
        TRIMS.iter().any(is_due).then(|| *self = Self { most_spent: 0, trimmed_at: now }).is_some()
    }
}

impl Maintenance {
    pub(super) fn watch_resident(self: &Arc<Self>, now: Duration) {
        let Some(resident) = self.shared.options.resident.map(|resident| resident()) else {
            return;
        };
        let (forest, shards) = (&self.shared.forest, self.planned.lock().written_shards);
        let (budget, mut heap) = (forest.memory(), self.heap.lock());
        let lent = self.shared.governor.memory.total();
        let spent = forest.log_memory() + forest.cache_memory() + lent;
        forest.withhold(heap.withheld(budget, spent, resident, shards));

        if heap.starts_trim(resident.saturating_sub(budget), now) {
            self.spawn(Pool::Background, |this| {
                this.shared.forest.rebalance();
                trim_heap();
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const BUDGET: u64 = 1000 * MIB;

    #[test]
    fn a_burst_costs_the_store_only_what_the_headroom_lacks_and_only_while_it_lasts() {
        let (mut heap, mut spent, mut kept) = (Heap::default(), 0, 0);
        // The allocator gives nothing back, and the rest of the process takes `others`.
        let mut settle = |others: u64| {
            for _ in 0..100 {
                spent = BUDGET - heap.withheld(BUDGET, spent, kept + others, 4096);
                kept = kept.max(spent);
                assert!(!heap.starts_trim((kept + others).saturating_sub(BUDGET), Duration::MAX));
            }
            spent
        };
        let calm = settle(100 * MIB);
        assert_eq!(calm, 804 * MIB);
        assert_eq!(settle(250 * MIB), calm);
        assert_eq!(settle(290 * MIB), calm - 40 * MIB);
        assert_eq!(settle(100 * MIB), calm);
    }
}
