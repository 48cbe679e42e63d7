//! Readies a replica for work that is about to come to it: the lead, or another's reads.
//!
//! A follower that nobody reads neither loads its logs nor indexes them. If that waited for the first
//! commits that it ordered, they would all queue behind it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use super::Maintenance;
use crate::ShardId;
use crate::env::Pool;
use crate::governor::Backlog;
use crate::shared::Part;

/// The shards of one job, so that flushes get their turns in between.
const TOGETHER: usize = 16;
/// Somebody waits for this, so it gets twice the usual share of the cores.
const LAG: f64 = 0.5;

/// See [`Store::warm_up`](crate::Store::warm_up). Dropping it stops the work.
pub struct WarmUp(Arc<AtomicBool>);

impl WarmUp {
    /// Whether every shard has had its turn.
    pub fn is_done(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Maintenance {
    pub fn warm_up(self: &Arc<Self>) -> WarmUp {
        let is_done = Arc::default();
        let wanted = Arc::downgrade(&is_done);
        self.spawn(Pool::Background, |this| {
            let catalog = this.shared.ledger.lock().catalog.clone();
            this.warm_some(catalog.written().map(|(shard, _)| shard).collect(), wanted);
        });
        WarmUp(is_done)
    }

    fn warm_some(self: &Arc<Self>, mut shards: Vec<ShardId>, wanted: Weak<AtomicBool>) {
        let (forest, pacer) = (&self.shared.forest, self.shared.pacer(Backlog::Logs));
        pacer.lag.set(LAG);
        // Appends then keep each index up.
        forest.expect_reads();
        for shard in shards.drain(shards.len().saturating_sub(TOGETHER)..) {
            let tree = self.shared.tree(shard);
            let room = self.spendable().cold_logs().saturating_sub(forest.log_memory());
            if tree.cold_bytes() <= room {
                // Whatever needs this log next meets any error again, and reports it.
                let _ = tree.warm(forest, &|| pacer.step(0));
                pacer.step(0);
            }
        }
        pacer.rest();
        match wanted.upgrade() {
            Some(is_done) if shards.is_empty() => is_done.store(true, Relaxed),
            Some(_) => self.spawn(Pool::Background, |this| this.warm_some(shards, wanted)),
            None => {}
        }
    }
}
