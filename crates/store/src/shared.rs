//! What an open store's parts share. Nothing here calls a part. Its only work of its own is to
//! check known damage again.

mod damage;
mod pacer;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use futures_channel::oneshot;
use parking_lot::{Mutex, RwLock};
use shardroot_tree::retention::RULES_SHARD;

use crate::anchor::Anchor;
use crate::catalog::{Ages, Catalog, Info, Lines};
use crate::clock::Clock;
use crate::disk::Files;
use crate::env::{Env, Pool};
use crate::format::batch::Batch;
use crate::format::manifest::Manifest;
use crate::governor::Governor;
use crate::ledger::Ledger;
use crate::log::{Marks, Segments, ShardLogs, Writer};
use crate::new_timers::NewTimers;
use crate::space::SpaceGuard;
use crate::stats::Counters;
use crate::tree::{Expiry, Forest, TableSet, Tree};
use crate::{Error, Event, Head, Levels, Options, Result, Seq, ShardId};

pub(crate) type Events = Box<dyn Fn(Event) + Send + Sync>;

pub(crate) struct Shared {
    pub env: Env,
    pub options: Options,
    /// As it was opened. The epoch may have risen since.
    pub info: Info,
    /// The epoch of the saved log. It rises before anything of a new one can be read.
    pub epoch: AtomicU64,
    /// Those of the saved log, or what a lone store was told.
    pub levels: AtomicCell<Levels>,
    pub files: Arc<Files>,
    pub segments: Arc<Segments>,
    /// The first record that history has.
    pub first_index: AtomicU64,
    /// The ledger's [`last_compaction`](Ledger::last_compaction), as of the last tick.
    pub last_compaction: AtomicU64,
    pub logs: ShardLogs,
    pub space: Arc<SpaceGuard>,
    /// How many shard logs may be synced at once.
    pub sync_width: usize,

    pub forest: Arc<Forest>,
    /// Each has every ordered commit, saved or not. Reads stop at `visible`.
    pub trees: Box<[OnceLock<Box<Tree>>]>,
    pub next_table: AtomicU64,
    /// Drawn at each open, since copies of a directory give the same ids to different tables.
    pub table_seed: u64,
    /// The last saved root.
    pub visible: AtomicCell<Head>,
    /// They reach at least that far, as the catalog's may not.
    pub lines: RwLock<Lines>,
    /// The ledger's last returned `seq`, for those that must not wait for its lock.
    pub returned: AtomicU64,
    pub ledger: Mutex<Ledger>,
    /// Only a checkpoint changes it.
    pub published: Mutex<Arc<Published>>,
    /// The end of the commit log. It is locked before the ledger.
    pub writer: Mutex<Writer>,
    pub marks: Mutex<Marks>,
    pub governor: Governor,
    pub clock: Clock,
    pub anchor: Anchor,
    pub new_timers: NewTimers,

    /// A replica's listener. A lone store gets one if it becomes a replica.
    pub events: OnceLock<Events>,
    pub counters: Counters,
    pub damage: damage::KnownDamage,

    pub closing: AtomicBool,
    /// How many [`Busy`] guards exist.
    pub busy: AtomicUsize,
}

/// The manifest in force.
pub(crate) struct Published {
    pub manifest: Manifest,
    pub catalog: Catalog,
    /// The ledger's `version` and `log_bytes` when it was taken.
    pub version: u64,
    pub log_bytes: u64,
}

/// A part of the store that works in the background.
pub(crate) trait Part: Send + Sync + Sized + 'static {
    fn shared(&self) -> &Shared;

    /// Starts a piece of background work, unless the store is closing.
    fn enter(self: &Arc<Self>) -> Option<Busy<Self>> {
        self.shared().busy.fetch_add(1, Ordering::SeqCst);
        let busy = Busy(self.clone());
        (!self.shared().is_closing()).then_some(busy)
    }

    /// Runs `job` in the background, unless the store starts to close first.
    fn spawn(self: &Arc<Self>, pool: Pool, job: impl FnOnce(Busy<Self>) + Send + 'static) {
        let part = self.clone();
        self.shared().env.spawn(pool, move || part.enter().map_or((), job));
    }

    /// As [`spawn`](Self::spawn), after `delay`. The wait does not keep the store alive.
    fn spawn_after(
        self: &Arc<Self>,
        delay: Duration,
        pool: Pool,
        job: impl FnOnce(Busy<Self>) + Send + 'static,
    ) {
        let part = Arc::downgrade(self);
        self.shared().env.spawn_after(delay, pool, move || {
            part.upgrade().and_then(|part| part.enter()).map_or((), job)
        });
    }
}

/// Background work in progress. The store does not finish closing until it is dropped.
pub(crate) struct Busy<P: Part>(Arc<P>);

impl<P: Part> std::ops::Deref for Busy<P> {
    type Target = Arc<P>;

    fn deref(&self) -> &Arc<P> {
        &self.0
    }
}

impl<P: Part> Drop for Busy<P> {
    fn drop(&mut self) {
        self.0.shared().busy.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Shared {
    pub fn tree(&self, shard: ShardId) -> &Tree {
        self.trees[shard as usize]
            .get_or_init(|| Box::new(Tree::new(shard, TableSet::default(), 0, None)))
    }

    pub fn now(&self) -> Duration {
        self.env.clock.monotonic()
    }

    pub fn is_closing(&self) -> bool {
        self.closing.load(Ordering::SeqCst)
    }

    pub fn is_replica(&self) -> bool {
        self.events.get().is_some()
    }

    pub fn emit(&self, event: Event) {
        if let Some(events) = self.events.get() {
            events(event);
        }
    }

    /// Commit-log bytes that a restart would replay.
    pub fn replay_bytes(&self) -> u64 {
        let covered = self.published().log_bytes;
        self.ledger.lock().log_bytes - covered
    }

    /// Whether the disk needs the room that a checkpoint frees.
    pub fn needs_checkpoint_for_room(&self) -> bool {
        // History can give way only up to the last checkpoint's segment, and the logs that it names.
        let level = self.space.level();
        let history = if level.is_short() { self.counters.history_bytes() } else { 0 };
        level.needs_checkpoint(
            self.replay_bytes() + history.saturating_sub(self.options.segment_bytes),
        )
    }

    pub fn checkpoint_bytes(&self) -> u64 {
        // A crash undoes the flushes since the last checkpoint, and their logs must fit in memory.
        // With no reports of writes, each sync also reads those records back.
        let most = if self.files.may_miss_writes() { 0 } else { self.options.memory / 2 };
        self.options.checkpoint_bytes.clamp(1, most.max(16 << 20))
    }

    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.ages().seq_older_than(age)
    }

    /// How old the saved commits are now.
    pub fn ages(&self) -> Ages {
        self.ledger.lock().age(&*self.env.clock).clone()
    }

    /// Notes the timers that the next `batch` sets.
    pub fn note_timers(&self, batch: &Batch) {
        if batch.summary.elapsed > 0 {
            self.new_timers.note(batch, self.visible.load().seq);
        }
    }

    /// The same for one that has just been ordered or heard of, so that its time is still true.
    pub fn note_new_batch(&self, batch: &Batch) {
        if batch.summary.elapsed > 0 && batch.summary.commits > 0 {
            self.anchor.note((&self.env, &self.files), &batch.summary);
        }
        self.note_timers(batch);
    }

    pub fn published(&self) -> Arc<Published> {
        self.published.lock().clone()
    }

    /// The rules and loads as of `at` or later. If their log is damaged, it gives the saved rules, and
    /// the keys of loads that are not flushed count as newer than they are.
    pub fn rules_at(&self, at: Seq) -> Result<Expiry> {
        match self.tree(RULES_SHARD).expiry(&self.forest, at) {
            Err(damage @ Error::Damaged { .. }) => {
                self.report(&damage);
                self.ledger.lock().rules().ok_or(damage)
            }
            read => read,
        }
    }

    /// Asks `is_done` after each `gap` until it says yes, or until `patience` has passed.
    pub fn poll(
        &self,
        patience: Duration,
        gap: Duration,
        mut is_done: impl FnMut() -> Result<bool>,
    ) -> Result<bool> {
        let deadline = self.now() + patience;
        while !is_done()? {
            if self.is_closing() {
                return Err(Error::closed());
            } else if self.now() >= deadline {
                return Ok(false);
            }
            let (wake, woken) = oneshot::channel();
            self.env.spawn_after(gap, Pool::Wait, move || _ = wake.send(()));
            self.env.wait(woken).ok_or_else(Error::closed)?;
        }
        Ok(true)
    }

    pub fn is_idle(&self) -> bool {
        self.governor.is_idle(self.now())
    }
}

/// What flushes and compaction need of the store.
impl Shared {
    pub fn new_table_id(&self) -> u64 {
        self.next_table.fetch_add(1, Ordering::SeqCst)
    }

    /// Makes the shard's next append start a new file, so that the present ones can be flushed.
    pub fn close_log(&self, shard: ShardId) {
        self.logs.close_tail(shard);
    }

    /// The `seq` up to which the shard's closed log files can become a table, or 0 if it has
    /// none. `None` if one still has a batch that the catalog lacks.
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
        let mut ledger = self.ledger.lock();
        ledger.set_tables(shard, tables, flushed_seq);
        // The files that have just left the catalog are room that is on its way back.
        let mut newest = ledger.retired.iter_mut().rev();
        while newest.next().is_some_and(|file| file.count(&self.space)) {}
    }
}
