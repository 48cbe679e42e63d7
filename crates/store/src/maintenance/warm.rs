//! Loads a reopened store's longer logs once it takes commits, before anything waits for them.
//!
//! A restarted replica may be given the lead, or its share of the reads, at any moment. If its logs
//! were all loaded only then, that would be seconds of work in the way. A flush would read each anyway.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Maintenance;
use crate::ShardId;
use crate::catalog::Catalog;
use crate::env::{Env, Pool};
use crate::governor::Backlog;
use crate::shared::Part;
use crate::tree::{TOGETHER, Tree};

/// A shorter log takes a read little longer than a block of a table does.
const LEAST_BYTES: u64 = 64 << 10;

/// How many threads load logs at once. More would only share the memory's bandwidth.
pub(crate) fn most_loaders(env: &Env) -> usize {
    env.scheduler.cores().min(8)
}

impl Maintenance {
    /// Loads the logs of `shards` on all cores, and with no rest, since commits will wait for them.
    pub fn load_now(self: &Arc<Self>, shards: Vec<ShardId>) {
        let groups = Vec::from_iter(shards.chunks(TOGETHER).map(<[_]>::to_vec));
        let (loaders, groups) =
            (most_loaders(&self.shared.env).min(groups.len()), Arc::new(Mutex::new(groups)));
        for groups in std::iter::repeat_n(groups, loaders) {
            self.spawn(Pool::Wait, move |this| {
                let (shared, next) = (&this.shared, || groups.lock().pop());
                for some in std::iter::from_fn(next).take_while(|_| !shared.is_closing()) {
                    Tree::load_together(&shared.forest, some.iter().map(|&it| shared.tree(it)));
                }
            });
        }
    }

    /// The shards of `catalog` whose logs are worth it, the longest last.
    pub(super) fn long_cold_logs(&self, catalog: &Catalog) -> Vec<ShardId> {
        let sized =
            catalog.written().map(|(shard, _)| (self.shared.tree(shard).cold_bytes(), shard));
        let mut logs = Vec::from_iter(sized.filter(|&(bytes, _)| bytes >= LEAST_BYTES));
        logs.sort_unstable();
        logs.into_iter().map(|(_, shard)| shard).collect()
    }

    /// Warms the logs of `shards` from the last on, as many as there is memory for.
    pub(super) fn warm(self: &Arc<Self>, mut shards: Vec<ShardId>) {
        let Some(shard) = shards.pop() else { return };
        self.spawn(Pool::Background, move |this| {
            let (forest, tree) = (&this.shared.forest, this.shared.tree(shard));
            if forest.log_memory() + tree.cold_bytes() < this.spendable().cold_logs() {
                let pacer = this.shared.pacer(Backlog::Logs);
                // Whatever needs this log next meets any error again, and reports it.
                let _ = tree.warm(forest, &|| pacer.step(0));
                pacer.rest();
            }
            this.warm(shards);
        });
    }
}
