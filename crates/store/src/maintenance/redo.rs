//! The flushes that a store asks for as it opens. It waits for none of them.

use std::sync::Arc;

use shardroot_tree::retention::RULES_SHARD;

use super::Maintenance;
use super::policy::Budget;
use crate::Error;
use crate::catalog::Catalog;
use crate::format::Dir;

impl Maintenance {
    /// Has the largest logs of the `durable` catalog flushed until the rest fit. A crash brings back
    /// every log that was flushed since the last checkpoint.
    pub fn redo_flushes(self: &Arc<Self>, durable: &Catalog) {
        let weight = |shard| self.shared.tree(shard).status(&self.shared.forest).weight;
        let mut logs = Vec::from_iter(durable.written().map(|(shard, _)| (weight(shard), shard)));
        logs.sort_unstable();
        let mut total = 0;
        for (weight, shard) in logs {
            total += weight;
            if total > Budget(self.shared.options.memory).cold_logs() {
                self.planner.lock().flushes.request(shard);
            }
        }
        if total > Budget(self.shared.options.memory).cold_logs() {
            self.poke();
        }
    }

    /// Has the shards flushed whose logs could not be read. Until then no checkpoint can write their
    /// carried parts again, but a flush has those from memory or from the commit log.
    pub fn flush_unreadable(self: &Arc<Self>, damaged: &[Error]) {
        for error in damaged.iter().filter(|error| error.is_unreadable()) {
            if let Error::Damaged { shard: Some(shard), .. } = error {
                self.planner.lock().flushes.request(*shard);
                self.poke();
            }
        }
    }

    /// Has the largest log flushed if the last run left its disk on trial, to see whether that works.
    pub fn flush_if_on_trial(self: &Arc<Self>, durable: &Catalog) {
        let bytes = |shard: &_| self.shared.tree(*shard).cold_bytes();
        if self.shared.files.is_on_trial(Dir::Top)
            && let Some(shard) = durable.written().map(|(shard, _)| shard).max_by_key(bytes)
        {
            self.planner.lock().flushes.request(shard);
            self.poke();
        }
    }

    /// Has the rules' shard flushed if its log has commits of an earlier format, whose records
    /// hold no second copy of the rules.
    pub fn flush_uncopied_rules(self: &Arc<Self>, durable: &Catalog) {
        if durable.overview.rules.onto(durable.shard(RULES_SHARD)).is_none() {
            self.planner.lock().flushes.request(RULES_SHARD);
            self.poke();
        }
    }
}
