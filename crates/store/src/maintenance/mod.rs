//! Flushes and compaction: keeps the logs within the memory budget, reads shallow, and gives the
//! space of deleted keys back.
//!
//! The [`Planner`] decides and does no I/O. Its three queues hear only of shards that change, so
//! nothing visits every shard, and a store with nothing queued runs no job. `jobs` does the work,
//! a bounded piece at a time. Work that fails has changed nothing, and is tried again later.

mod compact;
mod flushes;
mod guides;
mod jobs;
mod loads;
mod merges;
mod numbers;
mod planner;
mod policy;
mod redo;
mod resident;
mod reviews;
mod stats;
mod warm;
mod warm_up;
mod windows;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

pub use stats::{ShardStats, StorageStats};
pub(crate) use warm::most_loaders;
pub use warm_up::WarmUp;

use self::planner::Planner;
use self::policy::{Budget, most_logs};
use self::resident::Heap;
use crate::ShardId;
use crate::checkpoint::Checkpointer;
use crate::env::Pool;
use crate::governor::{Backlog, Behind, ramp};
use crate::shared::{Part, Shared};

/// After a batch, the planner runs within this time, or at once if the logs have grown by this part
/// of the budget or of the disk's spare room. After every batch, it would cost a wake-up each time.
const PLAN_GAP: Duration = Duration::from_millis(25);
const PLAN_GROWTH: u64 = 256;

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    checkpointer: Arc<Checkpointer>,
    /// Also held while a shard's tables change, so that changes apply one at a time.
    planner: Mutex<Planner>,
    /// The planner's. That may wait for the disk, and whoever asks for figures must not.
    tally: Arc<Mutex<stats::Tally>>,
    /// What the planner last found. Apart from it, so that commits slow down even if it cannot run.
    planned: Mutex<Planned>,
    /// Shards whose commits are refused, since their damaged logs can only grow.
    overfull: Mutex<BTreeSet<ShardId>>,
    /// A job is on its way to the planner.
    is_poked: AtomicBool,
    heap: Mutex<Heap>,
    /// The shards whose logs the first commit will have loaded.
    cold: Mutex<Vec<ShardId>>,
    /// The same for the guides of their tables.
    unguided: Mutex<Vec<ShardId>>,
}

#[derive(Clone, Copy, Default)]
struct Planned {
    /// The planner must run again once the logs have grown by this much in all.
    due_at: u64,
    /// Bytes of log that no flush can free.
    stuck: u64,
    /// Flushes keep the logs under this.
    limit: u64,
    least_lag: f64,
    /// How many shards it has heard of.
    written_shards: u64,
    /// A timer will run the planner again.
    is_timed: bool,
}

impl Part for Maintenance {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, checkpointer: Arc<Checkpointer>, now: Duration) -> Arc<Self> {
        let (memory, cores) = (shared.options.memory, shared.env.scheduler.cores());
        let planner = Planner::new(memory, cores, shared.sync_width, now);
        let this = Arc::new(Self {
            shared,
            checkpointer,
            tally: planner.tally.clone(),
            planner: Mutex::new(planner),
            planned: Mutex::default(),
            overfull: Mutex::default(),
            is_poked: AtomicBool::new(false),
            heap: Mutex::default(),
            cold: Mutex::default(),
            unguided: Mutex::default(),
        });
        let weak = Arc::downgrade(&this);
        this.checkpointer.on_room(move || weak.upgrade().iter().for_each(Self::poke));
        this
    }

    /// The shards that must take no commit, because a damaged log keeps theirs in memory.
    pub fn overfull(&self) -> BTreeSet<ShardId> {
        self.overfull.lock().clone()
    }

    /// Runs after batches are saved. It must be quick.
    pub fn after_batches(self: &Arc<Self>) {
        let (forest, mut planned) = (&self.shared.forest, self.planned.lock());
        if forest.log_growth() >= planned.due_at {
            self.poke();
        } else if !std::mem::replace(&mut planned.is_timed, true) {
            self.spawn_after(PLAN_GAP, Pool::Background, |this| {
                this.planned.lock().is_timed = false;
                this.plan(this.planner.lock());
            });
        }
    }

    /// The budget, less what is withheld for the rest of the process.
    fn spendable(&self) -> Budget {
        Budget(self.shared.forest.memory() - self.shared.forest.withheld())
    }

    /// Tells the governor how far flushes are behind.
    pub fn report_logs(&self) {
        let (forest, planned) = (&self.shared.forest, self.planned.lock());
        let logs = forest.log_memory().saturating_sub(planned.stuck);
        let push_back = self.spendable().push_back();
        // Flushes have the whole machine well before commits must wait for them.
        let lag = ramp(logs, planned.limit..planned.limit.midpoint(push_back.start));
        let behind = Behind { lag: lag.max(planned.least_lag), pressure: ramp(logs, push_back) };
        self.shared.governor.report(Backlog::Logs, behind);
    }

    /// Looks at the process's memory, and starts whatever was waiting only for time to pass.
    pub fn tick(self: &Arc<Self>) {
        let now = self.shared.now();
        self.watch_resident(now);
        self.shared.forest.lend(self.shared.governor.memory.total());
        self.report_logs();
        let planner = self.planner.try_lock();
        let is_due = |planner: MutexGuard<'_, Planner>| {
            planner.is_due(now, self.shared.governor.is_idle(now))
                || (planner.adopt_at.is_none() && self.has_news_of_space(&planner))
        };
        if planner.is_some_and(is_due) {
            self.poke();
        }
    }

    /// Whether the disk has become low since the planner last saw it, or commits wait for its word.
    fn has_news_of_space(&self, planner: &Planner) -> bool {
        let level = self.shared.space.level();
        (level.is_low() && !planner.level.is_low())
            || (level.is_short() && !(planner.level.is_short() && self.shared.space.is_exhausted()))
            || self.shared.governor.behind(Backlog::Space).lag > 0.0
    }

    pub fn poke(self: &Arc<Self>) {
        if !self.is_poked.swap(true, Ordering::SeqCst) {
            self.spawn(Pool::Background, |this| {
                let planner = this.planner.lock();
                this.is_poked.store(false, Ordering::SeqCst);
                this.plan(planner);
            });
        }
    }

    /// Tells the planner what has changed, and starts the jobs that it asks for.
    fn plan(self: &Arc<Self>, mut planner: MutexGuard<'_, Planner>) {
        let now = self.shared.now();
        let is_idle = self.shared.governor.is_idle(now);
        self.shared.space.note_data(planner.data());
        planner.saw(self.shared.space.look(), now);
        if !is_idle {
            planner.in_use(now);
        }
        self.adopt_shards(&mut planner, now);
        if !self.shared.governor.is_untouched() {
            planner.reviews.note_use(now);
        }

        for shard in self.shared.forest.take_notices() {
            planner.noticed(shard, self.shared.tree(shard).status(&self.shared.forest), now);
        }

        // Reads make logs weigh more and the cache larger, but alone they must not cause a write.
        let spendable = self.spendable();
        let push_back = spendable.push_back().start;
        let most = most_logs(planner.reviews.shards() as u64);
        let range = match self.shared.governor.is_untouched() {
            true => push_back..push_back,
            false => {
                spendable.logs(self.shared.forest.cache_memory()).min(most)..push_back.min(most)
            }
        };
        let limit = planner.flushes.limit(range, self.shared.forest.log_growth());
        planner.choose_logs(limit, now);
        self.close_logs(&mut planner, now);
        let next_job = || planner.next_job(&self.shared, limit..push_back, now, is_idle);
        let jobs: Vec<_> = std::iter::from_fn(next_job).collect();
        let needs_checkpoint = self.shared.needs_checkpoint_for_room();
        let space_pressure = self.judge_space(&planner, needs_checkpoint, now);
        self.tally.lock().debt_bytes = planner.merges.debt;
        *self.overfull.lock() = planner.flushes.overfull(planner.budget);
        let (governor, lag) =
            (&self.shared.governor, if planner.level.is_low() { 1.0 } else { 0.0 });
        governor.report(Backlog::Space, Behind { lag, pressure: space_pressure });
        governor.report(Backlog::Merges, planner.merges_behind(now));
        governor.note_flushing(planner.is_flushing());
        governor.note_disk_fails(Backlog::Logs, planner.flushes.failing > 0);
        governor.note_flushes_fail(planner.flushes.failing > spendable.failing_logs());
        let mut planned = self.planned.lock();
        let room = self.shared.forest.memory().min(planner.level.spare().bytes);
        let (due_at, stuck) =
            (self.shared.forest.log_growth() + room / PLAN_GROWTH, planner.flushes.damaged);
        let (least_lag, written_shards) = (planner.least_lag(), planner.reviews.shards() as u64);
        *planned = Planned { due_at, stuck, limit, least_lag, written_shards, ..*planned };
        drop((planned, planner));
        self.report_logs();

        if !self.shared.governor.is_untouched() {
            self.warm(std::mem::take(&mut self.cold.lock()));
            self.fetch_all_guides(std::mem::take(&mut self.unguided.lock()));
        }
        if needs_checkpoint {
            self.checkpointer.tick();
        }
        for job in jobs {
            self.spawn(Pool::Background, move |this| this.run_job(job));
        }
        self.shared.forest.rebalance();
    }

    /// Gives the pressure that a low disk puts on commits. They slow down while there is work that
    /// may make room. Without any, they run freely to the floor, and puts are refused there.
    fn judge_space(&self, planner: &Planner, needs_checkpoint: bool, now: Duration) -> f64 {
        let level = self.shared.space.level();
        let may_make_room = planner.is_busy(now) || needs_checkpoint || level.has_dead_files();
        if level.is_short() && (!may_make_room || planner.is_long_short(now)) {
            self.shared.space.note_exhausted();
        }
        if level.is_short() && !may_make_room && self.shared.ledger.lock().all_absorbed() {
            self.shared.space.note_rest();
        }
        if may_make_room { level.pressure() } else { 0.0 }
    }

    /// Tells the planner of the shards that the store was opened with. It waits for a first reason
    /// to run, so that opening stays quick, and a store that is only opened and closed is unchanged.
    fn adopt_shards(&self, planner: &mut Planner, now: Duration) {
        if let Some(review_at) = planner.adopt_at.take() {
            planner.level = self.shared.space.level();
            // A store that is in use need not wait, and so comes to rest soon after its last commit.
            let is_untouched = self.shared.governor.is_untouched();
            let review_at = Some(review_at).filter(|_| is_untouched);
            let catalog = self.shared.ledger.lock().catalog.clone();
            *self.cold.lock() = self.long_cold_logs(&catalog);
            *self.unguided.lock() = catalog.written().map(|(shard, _)| shard).collect();
            for (shard, _) in catalog.written() {
                let tree = self.shared.tree(shard);
                planner.adopt(
                    shard,
                    tree.tables(),
                    tree.status(&self.shared.forest).weight,
                    review_at,
                    now,
                );
            }
        }
    }

    /// Moves chosen logs on to their flush, once the catalog has all their commits.
    fn close_logs(&self, planner: &mut Planner, now: Duration) {
        for mut log in std::mem::take(&mut planner.closing) {
            if !std::mem::replace(&mut log.is_closed, true) {
                self.shared.close_log(log.shard);
            }
            let tree = self.shared.tree(log.shard);
            match self.shared.flushable(log.shard) {
                Some(seq) if seq > tree.tables().1 => planner.closed.push_back((log.shard, seq)),
                _ if tree.status(&self.shared.forest).weight == 0 => {
                    planner.flush_ended(log.shard, 0, now)
                }
                // Either its batches are still in the pipeline, or they had not reached the file.
                waiting => planner.keep_closing(log, waiting.is_none(), now),
            }
        }
    }
}
