//! Takes deleted keys out of the list of loads, where they may be the ends of ranges.

use std::sync::Arc;
use std::time::Duration;

use crate::retention::RULES_SHARD;
use crate::shared::Part;
use crate::tree::TableSet;
use crate::{Error, Result, ShardId, Store};

const FLUSH_WAIT: Duration = Duration::from_secs(60);
const FLUSH_POLL: Duration = Duration::from_millis(10);

impl Store {
    /// Narrows each loaded range of `only`, or of all shards, to the keys that it still has.
    pub(crate) fn forget_deleted_loads(&self, only: Option<ShardId>) -> Result<()> {
        let (core, maintenance) = (&self.core, &self.core.maintenance);
        let tree = core.tree(RULES_SHARD);
        let is_chosen = |shard| only.is_none_or(|only| only == shard);
        let open = || maintenance.enter().ok_or_else(Error::closed);
        let logged = tree.expiry(&open()?.shared.forest, self.head().seq)?.loads();
        if !logged.shards().any(is_chosen) {
            return Ok(());
        }
        // They are logged in that shard, and can be changed only once they have left its log.
        if !is_chosen(RULES_SHARD) {
            self.compact(Some(RULES_SHARD))?;
        }
        let narrowings =
            tree.tables().0.expiry.loads().narrowings(|scan| self.scan(scan), is_chosen)?;
        let is_done = core.poll(FLUSH_WAIT, FLUSH_POLL, || {
            let (_open, mut planner) = (open()?, maintenance.planner.lock());
            // A flush would put back the list that it began with.
            if planner.flushes.is_chosen(RULES_SHARD) {
                return Ok(false);
            }
            let (tables, flushed) = tree.tables();
            let mut loads = Arc::unwrap_or_clone(tables.expiry.loads());
            loads.narrow(&narrowings);
            let tables = TableSet { expiry: tables.expiry.with_loads(loads), ..tables };
            maintenance.install(&mut planner, RULES_SHARD, tables, flushed);
            Ok(true)
        })?;
        let why = "shard 0 is flushed without a pause; purge again";
        is_done.then_some(()).ok_or_else(|| Error::Unavailable(why.into()))
    }
}
