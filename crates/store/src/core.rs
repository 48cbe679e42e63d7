//! Owns an open store's parts, and drives their background work. Only this knows them all.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Recovery;
use crate::checkpoint::Checkpointer;
use crate::close::Closer;
use crate::delivery::Deliveries;
use crate::disk::Handle;
use crate::env::Pool;
use crate::format::record::Place;
use crate::maintenance::Maintenance;
use crate::pipeline::{Pipeline, Role};
use crate::reclaim::Reclaimer;
use crate::retention::Expirer;
pub(crate) use crate::shared::Events;
use crate::shared::{Part, Shared};
use crate::watermark::Watermark;

/// Well inside the second that observers allow.
const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Core {
    pub shared: Arc<Shared>,
    pub recovery: Recovery,
    pub deliveries: Deliveries,
    pub pipeline: Pipeline,
    pub checkpointer: Arc<Checkpointer>,
    pub reclaimer: Arc<Reclaimer>,
    pub maintenance: Arc<Maintenance>,
    pub expirer: Expirer,
    /// Held while commits are returned, so that no time is published between a reply and the
    /// raising of the watermark. `None` once the store is closed.
    pub watermark: Mutex<Option<Watermark>>,
    /// The lock that keeps out a second writer.
    pub writer_lock: Mutex<Option<Handle>>,
    pub closer: Mutex<Closer>,
}

/// The parts' state is behind their own methods, and the rest is shared.
impl std::ops::Deref for Core {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Part for Core {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Core {
    /// Runs for as long as the store is open. It does no disk work itself.
    pub fn tick(self: &Arc<Self>) {
        if !self.is_replica() {
            self.publish_time(self.now());
        }
        self.tick_pipeline();
        self.checkpointer.tick();
        self.maintenance.tick();
        self.tick_retention();
        self.spawn_after(TICK, Pool::Commit, |core| core.tick());
    }

    /// Runs after batches are saved. It must be quick.
    pub fn after_batches(self: &Arc<Self>) {
        self.governor.note_batch(self.now());
        self.checkpointer.after_batches();
        self.maintenance.after_batches();
        self.hold_commits(self.push_back());
    }

    /// How long commits must wait for background work, before this is asked again.
    pub fn push_back(&self) -> Duration {
        self.maintenance.report_logs();
        let may_refuse = || self.pipeline.state.lock().role != Role::Following;
        self.governor.hold(self.forest.log_growth(), may_refuse, self.now())
    }

    /// Has the spare segments made, now that the log has moved on from the one that ends at `end`.
    pub fn prepare_segments(&self, end: Place) {
        self.reclaimer.prepare_segments(end);
    }

    /// Moves to `epoch`, if that is later. Observers hear first: the node serves feeds through one.
    pub fn enter_epoch(&self, epoch: u64) {
        if epoch > self.epoch.load(Ordering::SeqCst) {
            // Observers that cannot be told must not take this node's word any more.
            self.watermark.lock().take_if(|watermark| watermark.raise_epoch(epoch).is_err());
            self.epoch.store(epoch, Ordering::SeqCst);
        }
    }

    /// Whether the watermark is at the last root that anyone has returned.
    pub fn knows_returned(&self) -> bool {
        let ledger = self.ledger.lock();
        ledger.knows_returned() && ledger.returned() == self.returned.load(Ordering::SeqCst)
    }

    /// Tells observers that all that was returned before `as_of` is released, unless a root that
    /// this run inherited may have been returned without its knowing.
    pub fn publish_time(&self, as_of: Duration) {
        let Some(watermark) = &*self.watermark.lock() else { return };
        let as_of = self.release_delivered(Some(watermark)).map_or(as_of, |began| began.min(as_of));
        if self.knows_returned()
            && let Err(error) = watermark.publish_time(as_of)
        {
            tracing::warn!(%error, "observers will go stale");
        }
    }
}
