//! Takes deleted keys out of the list of loads, where they may be the ends of ranges.

use std::sync::Arc;

use shardroot_tree::retention::RULES_SHARD;
use shardroot_tree::retention::loads::Loads;

use super::Maintenance;
use crate::tree::TableSet;

impl Maintenance {
    /// Applies `change` to the flushed list of loads, and says whether it could do so now.
    pub fn change_loads(&self, change: impl FnOnce(&mut Loads)) -> bool {
        let (tree, mut planner) = (self.shared.tree(RULES_SHARD), self.planner.lock());
        // A flush would put back the list that it began with.
        if planner.flushes.is_chosen(RULES_SHARD) {
            return false;
        }
        let (tables, flushed) = tree.tables();
        let mut loads = Arc::unwrap_or_clone(tables.expiry.loads());
        change(&mut loads);
        let tables = TableSet { expiry: tables.expiry.with_loads(loads), ..tables };
        self.install(&mut planner, RULES_SHARD, tables, flushed);
        true
    }
}
