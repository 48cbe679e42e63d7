//! Flushes and compaction: keeps the logs within the memory budget, reads shallow, and gives the
//! space of deleted keys back.
//!
//! The [`Planner`] decides and does no I/O. Its three queues hear only of shards that change, so
//! nothing visits every shard, and a store with nothing queued runs no job. `jobs` does the work,
//! a bounded piece at a time. Work that fails has changed nothing, and is tried again later.

mod age;
mod compact;
mod flushes;
mod jobs;
mod merges;
mod pace;
mod planner;
mod policy;
mod resident;
mod reviews;
mod stats;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

pub use compact::Compacted;
pub(crate) use pace::Backoff;
pub use stats::{ShardStats, StorageStats};

use self::pace::Throttle;
use self::planner::Planner;
use crate::ShardId;
use crate::core::Core;
use crate::env::Pool;

/// With no commit for this long, the store is idle, and background work need not hold back.
const IDLE: Duration = Duration::from_secs(1);

pub(crate) struct Maintenance {
    /// Also held while a shard's tables change, so that changes apply one at a time.
    planner: Mutex<Planner>,
    /// Apart from the planner, so that commits slow down even if no background job gets to run.
    throttle: Mutex<Throttle>,
    /// Shards whose commits are refused, since their damaged logs can only grow.
    overfull: Mutex<BTreeSet<ShardId>>,
    /// A job is on its way to the planner.
    is_poked: AtomicBool,
    /// When the last batch was saved, in microseconds.
    last_batch: AtomicU64,
    /// When the heap was last trimmed, likewise.
    last_trim: AtomicU64,
    /// The most that the process has lately had resident.
    resident_peak: AtomicU64,
    /// How many shards the planner has heard of.
    written_shards: AtomicU64,
}

impl Maintenance {
    /// `width` is the most files that it may write at once.
    pub fn new(memory: u64, cores: usize, width: usize, now: Duration) -> Self {
        let planner = Mutex::new(Planner::new(memory, cores, width, now));
        Self {
            planner,
            throttle: Mutex::default(),
            overfull: Mutex::default(),
            is_poked: AtomicBool::new(false),
            last_batch: AtomicU64::new(0),
            last_trim: AtomicU64::new(0),
            resident_peak: AtomicU64::new(0),
            written_shards: AtomicU64::new(0),
        }
    }

    /// The shards that must take no commit, because a damaged log keeps theirs in memory.
    pub fn overfull(&self) -> BTreeSet<ShardId> {
        self.overfull.lock().clone()
    }

    fn is_idle(&self, now: Duration) -> bool {
        now >= Duration::from_micros(self.last_batch.load(Ordering::Relaxed)) + IDLE
    }
}

impl Core {
    /// Runs after batches are saved. It must be quick.
    pub fn maintain_after_batches(self: &Arc<Self>) {
        self.maintenance.last_batch.store(self.now().as_micros() as u64, Ordering::Relaxed);
        self.hold_commits(self.push_back());
        self.poke_planner();
    }

    /// How long commits must wait for background work, before this is asked again.
    pub fn push_back(&self) -> Duration {
        self.maintenance.throttle.lock().wait(&self.forest, self.now())
    }

    /// Looks at the process's memory, and starts whatever was waiting only for time to pass.
    pub fn tick_maintenance(self: &Arc<Self>) {
        let now = self.now();
        self.watch_resident(now);
        let planner = self.maintenance.planner.try_lock();
        let is_due = |planner: MutexGuard<'_, Planner>| {
            planner.is_due(now, self.maintenance.is_idle(now))
                || (planner.adopt_at.is_none() && self.has_news_of_space(&planner))
        };
        if planner.is_some_and(is_due) {
            self.poke_planner();
        }
    }

    /// Whether the disk has become low since the planner last saw it, or commits wait for its word.
    fn has_news_of_space(&self, planner: &Planner) -> bool {
        let level = self.space.level();
        (level.is_low() && !planner.level.is_low())
            || (level.is_short() && !(planner.level.is_short() && self.space.is_exhausted()))
            || self.maintenance.throttle.lock().space > 0.0
    }

    pub fn poke_planner(self: &Arc<Self>) {
        if !self.maintenance.is_poked.swap(true, Ordering::SeqCst) {
            self.spawn(Pool::Background, |core| {
                let planner = core.maintenance.planner.lock();
                core.maintenance.is_poked.store(false, Ordering::SeqCst);
                core.plan(planner);
            });
        }
    }

    /// Tells the planner what has changed, and starts the jobs that it asks for.
    fn plan(self: &Arc<Self>, mut planner: MutexGuard<'_, Planner>) {
        let now = self.now();
        let is_idle = self.maintenance.is_idle(now);
        planner.saw(self.space.look(), now);
        self.adopt_shards(&mut planner, now);

        for shard in self.forest.take_notices() {
            planner.noticed(shard, self.tree(shard).status(&self.forest), now);
        }
        self.maintenance.written_shards.store(planner.reviews.shards() as u64, Ordering::Relaxed);

        // Reads make logs weigh more and the cache larger, but alone they must not cause a write.
        let withheld = self.forest.withheld();
        let push_back = planner.budget.push_back(withheld).start;
        let limit = match self.maintenance.last_batch.load(Ordering::Relaxed) {
            0 => push_back,
            _ => planner.budget.logs(self.forest.cache_memory(), withheld),
        };
        planner.choose_logs(limit, now);
        self.close_logs(&mut planner, now);
        let next_job = || planner.next_job(&self.space, limit..push_back, now, is_idle);
        let jobs: Vec<_> = std::iter::from_fn(next_job).collect();
        let needs_checkpoint = self.needs_checkpoint_for_room();
        let space_pressure = self.judge_space(&planner, needs_checkpoint, now);
        *self.maintenance.overfull.lock() = planner.flushes.overfull(planner.budget);
        let mut throttle = self.maintenance.throttle.lock();
        (throttle.merges, throttle.stuck) = (planner.merge_pressure(now), planner.flushes.damaged);
        throttle.space = space_pressure;
        drop((throttle, planner));

        if needs_checkpoint {
            self.tick_checkpoints();
        }
        for job in jobs {
            self.spawn(Pool::Background, move |core| core.run_job(job));
        }
        self.forest.rebalance();
    }

    /// Gives the pressure that a low disk puts on commits. They slow down while there is work that
    /// may make room. Without any, they run freely to the floor, and puts are refused there.
    fn judge_space(&self, planner: &Planner, needs_checkpoint: bool, now: Duration) -> f64 {
        let level = self.space.level();
        let may_make_room = planner.is_busy(now) || needs_checkpoint || level.has_dead_files();
        if level.is_short() && (!may_make_room || planner.is_long_short(now)) {
            self.space.note_exhausted();
        }
        if may_make_room { level.pressure() } else { 0.0 }
    }

    /// Tells the planner of the shards that the store was opened with. It waits for a first reason
    /// to run, so that opening stays quick, and a store that is only opened and closed is unchanged.
    fn adopt_shards(&self, planner: &mut Planner, now: Duration) {
        if let Some(review_at) = planner.adopt_at.take() {
            planner.level = self.space.level();
            // A store that is in use need not wait, and so comes to rest soon after its last commit.
            let is_untouched = self.maintenance.last_batch.load(Ordering::Relaxed) == 0;
            let review_at = Some(review_at).filter(|_| is_untouched);
            let catalog = self.ledger.lock().catalog.clone();
            for (shard, _) in catalog.written() {
                let tree = self.tree(shard);
                planner.adopt(
                    shard,
                    tree.tables(),
                    tree.status(&self.forest).weight,
                    review_at,
                    now,
                );
            }
        }
    }

    /// Moves chosen logs on to their flush, once all their commits have been returned.
    fn close_logs(&self, planner: &mut Planner, now: Duration) {
        for mut log in std::mem::take(&mut planner.closing) {
            if !std::mem::replace(&mut log.is_closed, true) {
                self.close_log(log.shard);
            }
            let tree = self.tree(log.shard);
            match self.flushable(log.shard) {
                Some(seq) if seq > tree.tables().1 => planner.closed.push_back((log.shard, seq)),
                _ if tree.status(&self.forest).weight == 0 => {
                    planner.flush_ended(log.shard, 0, now)
                }
                // Either its batches are still in the pipeline, or they had not reached the file.
                waiting => planner.keep_closing(log, waiting.is_none(), now),
            }
        }
    }
}
