//! Owns an open store's parts, and drives their background work. Only this knows them all.

mod close;
mod compaction;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use self::close::Closer;
use self::compaction::Debts;
use crate::Recovery;
use crate::checkpoint::Checkpointer;
use crate::disk::Handle;
use crate::env::Pool;
use crate::health::Health;
use crate::maintenance::Maintenance;
use crate::pipeline::Pipeline;
use crate::reclaim::Reclaimer;
use crate::retention::Expirer;
use crate::shared::{Part, Shared};

/// Well inside the second that observers allow.
const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Core {
    pub shared: Arc<Shared>,
    pub recovery: Recovery,
    pub pipeline: Arc<Pipeline>,
    pub checkpointer: Arc<Checkpointer>,
    pub reclaimer: Arc<Reclaimer>,
    pub maintenance: Arc<Maintenance>,
    pub expirer: Arc<Expirer>,
    pub health: Arc<Health>,
    /// The lock that keeps out a second writer.
    pub writer_lock: Mutex<Option<Handle>>,
    pub closer: Mutex<Closer>,
    pub debts: Mutex<Debts>,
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
            self.pipeline.releaser.publish_time(self.now());
        }
        self.pipeline.releaser.publish_stamp();
        // A lone store tries when a commit comes. A follower is sent none while it reports no room.
        if self.space.tick(self.now()) && self.is_replica() {
            self.spawn(Pool::Background, |core| core.space.mend_reserve());
        }
        if self.governor.has_slack(self.now()) && !self.checkpointer.is_awaited() {
            self.env.scheduler.note_slack();
        }
        self.pipeline.tick();
        self.checkpointer.tick();
        if let Some(error) = self.checkpointer.take_obstacle() {
            self.spawn(Pool::Background, |core| core.maintenance.flush_unreadable(&[error]));
        }
        self.maintenance.tick();
        self.pay_debts_if_due();
        self.expirer.tick();
        self.health.tick();
        self.shared.reread_if_due();
        self.shared.sync_suspects_if_due();
        self.spawn_after(TICK, Pool::Commit, |core| core.tick());
    }
}
