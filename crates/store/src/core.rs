//! What an open store's parts share, and the tick that drives its background work.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;

use crate::catalog::Info;
use crate::checkpoint::Checkpointer;
use crate::close::Closer;
use crate::congestion::Congestion;
use crate::delivery::Deliveries;
use crate::disk::{Files, Handle};
use crate::env::{Env, Pool};
use crate::ledger::Ledger;
use crate::log::{Segments, ShardLogs};
use crate::maintenance::Maintenance;
use crate::pipeline::Pipeline;
use crate::replica::Event;
use crate::space::SpaceGuard;
use crate::stats::Counters;
use crate::tree::{Forest, TableSet, Tree};
use crate::watermark::Watermark;
use crate::{Error, Head, Options, Recovery, Seq, ShardId};

/// Well inside the second that observers allow.
const TICK: Duration = Duration::from_millis(100);

pub(crate) type Events = Box<dyn Fn(Event) + Send + Sync>;

pub(crate) struct Core {
    pub env: Env,
    pub options: Options,
    /// As it was opened. The epoch may have risen since.
    pub info: Info,
    /// The epoch of the saved log. It rises before anything of a new one can be read.
    pub epoch: AtomicU64,
    pub recovery: Recovery,
    pub files: Arc<Files>,
    pub segments: Arc<Segments>,
    /// The first record that history has.
    pub first_index: AtomicU64,
    pub logs: ShardLogs,
    pub space: Arc<SpaceGuard>,
    /// How many shard logs may be synced at once.
    pub sync_width: usize,

    pub forest: Arc<Forest>,
    /// Each has every ordered commit, saved or not. Reads stop at `visible`.
    pub trees: Box<[OnceLock<Box<Tree>>]>,
    pub next_table: AtomicU64,
    /// The last saved root.
    pub visible: AtomicCell<Head>,
    /// The ledger's last returned `seq`, for those that must not wait for its lock.
    pub returned: AtomicU64,
    pub deliveries: Deliveries,
    pub ledger: Mutex<Ledger>,
    pub pipeline: Pipeline,
    pub checkpointer: Checkpointer,
    pub maintenance: Maintenance,
    pub congestion: Congestion,

    /// Held while commits are returned, so that no time is published between a reply and the
    /// raising of the watermark. `None` once the store is closed.
    pub watermark: Mutex<Option<Watermark>>,
    /// The lock that keeps out a second writer.
    pub writer_lock: Mutex<Option<Handle>>,
    /// A replica's listener.
    pub events: Option<Events>,
    pub counters: Counters,

    pub closer: Mutex<Closer>,
    pub closing: AtomicBool,
    /// How many [`Busy`] guards exist.
    pub busy: AtomicUsize,
}

/// Background work in progress. The store does not finish closing until it is dropped.
pub(crate) struct Busy(Arc<Core>);

impl std::ops::Deref for Busy {
    type Target = Arc<Core>;

    fn deref(&self) -> &Arc<Core> {
        &self.0
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.busy.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Core {
    pub fn tree(&self, shard: ShardId) -> &Tree {
        self.trees[shard as usize]
            .get_or_init(|| Box::new(Tree::new(shard, TableSet::default(), 0, Vec::new())))
    }

    pub fn now(&self) -> Duration {
        self.env.clock.monotonic()
    }

    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::SeqCst)
    }

    /// Starts a piece of background work, unless the store is closing.
    pub fn enter(self: &Arc<Self>) -> Option<Busy> {
        self.busy.fetch_add(1, Ordering::SeqCst);
        let busy = Busy(self.clone());
        (!self.is_closing()).then_some(busy)
    }

    /// Runs `job` in the background, unless the store starts to close first.
    pub fn spawn(self: &Arc<Self>, pool: Pool, job: impl FnOnce(Busy) + Send + 'static) {
        let core = self.clone();
        self.env.spawn(pool, move || core.enter().map_or((), job));
    }

    /// As [`spawn`](Self::spawn), after `delay`. The wait does not keep the store alive.
    pub fn spawn_after(
        self: &Arc<Self>,
        delay: Duration,
        pool: Pool,
        job: impl FnOnce(Busy) + Send + 'static,
    ) {
        let core = Arc::downgrade(self);
        self.env.spawn_after(delay, pool, move || {
            core.upgrade().and_then(|core| core.enter()).map_or((), job)
        });
    }

    pub fn emit(&self, event: Event) {
        if let Some(events) = &self.events {
            events(event);
        }
    }

    /// Tells replication of a damaged shard, which a peer can repair.
    pub fn report(&self, error: &Error) {
        if let Error::Damaged { shard: Some(shard), .. } = error {
            self.emit(Event::Damaged(*shard));
        }
    }

    /// Runs for as long as the store is open. It does no disk work itself.
    pub fn tick(self: &Arc<Self>) {
        if self.events.is_none() {
            self.publish_time(self.now());
        }
        self.tick_pipeline();
        self.tick_checkpoints();
        self.tick_maintenance();
        self.spawn_after(TICK, Pool::Commit, |core| core.tick());
    }

    /// Runs after batches are saved. It must be quick.
    pub fn after_batches(self: &Arc<Self>) {
        self.note_commits();
        self.maintain_after_batches();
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

/// What flushes and compaction need of the store.
impl Core {
    pub fn new_table_id(&self) -> u64 {
        self.next_table.fetch_add(1, Ordering::SeqCst)
    }

    /// Makes the shard's next append start a new file, so that the present ones can be flushed.
    pub fn close_log(&self, shard: ShardId) {
        self.logs.close_tail(shard);
    }

    /// The `seq` up to which the shard's closed log files can become a table, or 0 if it has
    /// none. `None` if one still has a batch that is not returned.
    pub fn flushable(&self, shard: ShardId) -> Option<Seq> {
        let seq = self.ledger.lock().catalog.position().head.seq;
        let below = self.logs.closed_below(shard, seq)?;
        let ledger = self.ledger.lock();
        let last = ledger.catalog.shard(shard).logs.iter().rfind(|log| log.first_seq < below);
        Some(last.map_or(0, |log| log.last_seq))
    }

    /// Says that the synced `tables` hold the shard up to `flushed_seq`, which is its present one
    /// or came from [`flushable`](Self::flushable). The next checkpoint publishes them, and then
    /// the files that they replace are reclaimed.
    pub fn set_tables(&self, shard: ShardId, tables: TableSet, flushed_seq: Seq) {
        self.ledger.lock().set_tables(shard, tables, flushed_seq);
    }
}
