//! The commit pipeline. A batch passes these stages in turn:
//!
//! | Stage | Work |
//! |---|---|
//! | order | Judges commits, gives each its `seq`, and cuts them into per-shard parts |
//! | write | Computes the roots and appends the parts to the shard logs, on several cores. A leader sends the batch as soon as it has the root. A follower that is behind joins several |
//! | settle | Writes the parts that are too large to carry, of every batch that is waiting, and syncs each log once |
//! | record | Appends the commit record |
//! | sync | Syncs every record that is waiting, without waiting for the sync before |
//! | mark | In a lone store, syncs one mark for the records that are synced |
//! | show | Meanwhile, puts the parts into their shards' trees, on several cores |
//! | finish | Makes saved batches readable, answers, and then releases them to observers |
//!
//! Each other stage takes one batch at a time, in order, and the stages run side by side. A job goes on
//! with its batch into the next stage if that is free, but syncs have threads of their own. So one
//! thread orders and writes batch after batch, and finds their state in its core's cache.
//!
//! An error stops the stages, and a rollback then removes every batch that is not
//! durable, since each was built on the one before.
//!
//! `state` decides what runs next and does no I/O. The other modules do the work.

mod admit;
mod backpressure;
mod batching;
mod blanks;
mod counting;
mod directory;
mod draft;
mod encoded;
mod finish;
mod joined;
mod line_ends;
mod lives;
mod notices;
mod order;
mod outcome;
mod own_writes;
mod parking;
mod preserve;
mod recent;
mod resolve;
mod role;
mod rollback;
mod seal;
mod show;
mod state;
mod sweeps;
mod syncs;
mod tally;
mod write;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};

pub use admit::Recipient;
pub(crate) use admit::{Callback, Lane};
pub(crate) use finish::in_callback;
pub(crate) use notices::{Basis, Notices};
pub(crate) use order::Peers;
pub(crate) use recent::Recent;
pub(crate) use state::{Role, State};

use self::order::{Errands, LongErrands, Sequencer};
use self::show::{Shown, Unshown};
use self::state::Task;
use crate::catalog::Overview;
use crate::checkpoint::Checkpointer;
use crate::env::Pool;
use crate::format::batch::Batch;
use crate::format::record::{Placed, Position, Record};
use crate::log::OpenSegment;
use crate::maintenance::Maintenance;
use crate::passage::Stamps;
use crate::reclaim::Reclaimer;
use crate::release::Releaser;
use crate::roots::HashTree;
use crate::shared::Shared;
use crate::space::Room;

pub(crate) struct Pipeline {
    pub shared: Arc<Shared>,
    pub releaser: Releaser,
    pub background: Background,
    pub state: Mutex<State>,
    shown: Shown,
    errands: Mutex<Errands>,
    long_errands: Mutex<LongErrands>,
    // Each of these belongs to one stage, and to rollback, which runs alone.
    sequencer: Mutex<Sequencer>,
    hash_tree: RwLock<HashTree>,
}

/// The parts that a pipeline makes work for.
pub(crate) struct Background {
    pub checkpointer: Arc<Checkpointer>,
    pub reclaimer: Arc<Reclaimer>,
    pub maintenance: Arc<Maintenance>,
    pub retention: Arc<Notices>,
}

/// A batch on its way through the stages.
#[derive(Default)]
pub(crate) struct Flight {
    index: u64,
    term: u64,
    note: Option<Bytes>,
    batch: Arc<Batch>,
    /// It was ordered here. Otherwise it came from a leader, with a root to check.
    own: bool,
    /// Until `record`.
    unshown: Option<Arc<Unshown>>,
    /// From `write` on: where its parts are.
    placed: Vec<Placed>,
    /// An uncarried part lies in a file whose name is not yet durable.
    needs_names: bool,
    /// From `record` on.
    record: Option<Record>,
    /// From `record` until `sync`: the record's file.
    unsynced: Option<Arc<OpenSegment>>,
    /// A batch that recovery found has none.
    stamps: Option<Stamps>,
}

impl Flight {
    fn stamp(&mut self, stamp: impl FnOnce(&mut Stamps)) {
        self.stamps.as_mut().map(stamp);
    }

    /// A batch that recovery found durable.
    pub fn recovered(record: Record) -> Self {
        let (index, term, placed) = (record.header.index, record.header.term, record.parts.clone());
        Self { index, term, placed, record: Some(record), ..Self::default() }
    }
}

impl Pipeline {
    /// A pipeline whose last durable record is `last`, which left `overview`.
    pub fn new(
        shared: Arc<Shared>,
        releaser: Releaser,
        background: Background,
        state: State,
        last: Position,
        overview: &Overview,
        hash_tree: HashTree,
    ) -> Arc<Self> {
        let memory = shared.governor.memory.clone();
        let date = order::LastDate::read(&shared, overview);
        Arc::new(Self {
            shared,
            releaser,
            background,
            state: Mutex::new(state),
            shown: Shown::new(hash_tree.shards(), last.head.seq),
            errands: Mutex::new(Errands::new()),
            long_errands: Mutex::default(),
            sequencer: Mutex::new(Sequencer::new(last, date, hash_tree.shards(), memory)),
            hash_tree: RwLock::new(hash_tree),
        })
    }

    /// Starts a job for each stage that can run.
    pub fn wake(self: &Arc<Self>, state: MutexGuard<'_, State>) {
        self.spawn_tasks(state, false);
    }

    /// As [`wake`](Self::wake), but finishes a few saved batches on this thread. A node's thread
    /// that hears an acknowledgement then writes the replies too, and wakes no other.
    pub fn wake_and_finish(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let is_mine = state.claim_brief_finish();
        self.wake(state);
        if is_mine {
            self.spawn_task(self.finish());
        }
    }

    /// Ends a stage, and gives the next task for this thread.
    fn proceed(self: &Arc<Self>, state: MutexGuard<'_, State>) -> Option<Task> {
        self.spawn_tasks(state, true)
    }

    fn spawn_tasks(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        keep_one: bool,
    ) -> Option<Task> {
        let now = self.shared.now();
        let mine = if keep_one { state.next_task(now) } else { None };
        let others: Vec<Task> = std::iter::from_fn(|| state.next_task(now)).collect();
        drop(state);
        others.into_iter().for_each(|task| self.spawn_task(Some(task)));
        mine
    }

    fn spawn_task(self: &Arc<Self>, task: Option<Task>) {
        if let Some(task) = task {
            let (pipeline, pool) = (self.clone(), task.pool().unwrap_or(Pool::Commit));
            self.shared.env.spawn(pool, move || pipeline.run(pool, task));
        }
    }

    fn run(self: &Arc<Self>, pool: Pool, first: Task) {
        let mut next = Some(first);
        while let Some(task) = next {
            next = match task {
                Task::Order => self.order(),
                Task::Write(flight) => self.write(flight),
                Task::WriteJoined(flights) => self.write_joined(flights),
                Task::Settle(flights) => self.settle(flights),
                Task::Record(flight) => self.record(flight),
                Task::Show(batch) => self.show_batch(batch),
                Task::Sync(turn) => self.sync(turn),
                Task::Mark(flights) => self.mark(flights),
                Task::Finish => self.finish(),
                Task::Rollback => self.rollback(),
            };
            let is_elsewhere = next.as_ref().and_then(Task::pool).is_some_and(|it| it != pool);
            if is_elsewhere || self.shared.env.scheduler.is_simulated() {
                self.spawn_task(next.take());
            }
        }
    }

    /// Tries again a rollback that the disk would not allow, and ends a release's wait for a batch.
    pub fn tick(self: &Arc<Self>) {
        self.tend_line();
        let is_disturbed = self.fail_if_disturbed();
        let is_overdue = self.shared.ledger.lock().has_overdue(self.shared.now());
        let mut state = self.state.lock();
        if state.is_quiet() {
            self.shared.space.expect(Room::NONE);
        }
        if !is_disturbed {
            state.retry_rollback();
        }
        // Only the finish stage absorbs records, and a release of nothing runs it.
        state.released = state.released.or(is_overdue.then_some(0));
        state.is_release_due = state.released.is_some();
        self.wake(state);
    }
}
