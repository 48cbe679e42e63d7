//! Checkpoints: sync the shard logs that changed, then publish a manifest, so that the commit log
//! before it is needed only as history. This file decides when one is due, and `run` carries it out.

mod dirty;
mod mend;
mod run;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use self::run::Run;
use crate::env::Pool;
use crate::governor::Retry;
use crate::reclaim::{RECLAIM_GAP, Reclaimer};
use crate::shared::{Part, Shared};
use crate::{Error, Result};

/// Under steady light load, this bounds how long dead files wait.
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// A checkpoint costs a sync for each dirty shard, however little it covers. One that comes sooner
/// than this must be forced by the full `checkpoint_bytes`.
const SHORTEST_EASY_GAP: Duration = Duration::from_secs(15);
/// The longest that one checkpoint's syncs are spread over.
const LONGEST_SPREAD: Duration = Duration::from_secs(10);

type Done = Box<dyn FnOnce(Result<()>) + Send>;

pub(crate) struct Checkpointer {
    shared: Arc<Shared>,
    reclaimer: Arc<Reclaimer>,
    schedule: Mutex<Schedule>,
    /// Hears that a checkpoint has ended on a disk that is low.
    on_room: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct Schedule {
    /// A checkpoint or a reclaim is under way. One runs at a time.
    running: bool,
    /// A job is going round the dirty logs.
    tending: bool,
    requests: Vec<Done>,
    next_generation: u64,
    last_start: Duration,
    checkpoints: Retry,
    last_reclaim: Duration,
}

impl Part for Checkpointer {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Checkpointer {
    pub fn new(shared: Arc<Shared>, reclaimer: Arc<Reclaimer>, now: Duration) -> Arc<Self> {
        let next_generation = shared.published().manifest.generation + 1;
        let schedule = Mutex::new(Schedule { next_generation, last_start: now, ..<_>::default() });
        Arc::new(Self { shared, reclaimer, schedule, on_room: OnceLock::new() })
    }

    /// Has `listener` called whenever a checkpoint ends on a disk that is low.
    pub fn on_room(&self, listener: impl Fn() + Send + Sync + 'static) {
        assert!(self.on_room.set(Box::new(listener)).is_ok(), "there is one listener");
    }

    pub fn is_running(&self) -> bool {
        self.schedule.lock().running
    }

    /// Whether anything has changed since the manifest in force.
    pub fn is_needed(&self) -> bool {
        let published = self.shared.published();
        let ledger = self.shared.ledger.lock();
        ledger.version != published.version || ledger.saved().index > published.manifest.vouched
    }

    /// Gives how long commits must wait for checkpoints.
    pub fn after_batches(self: &Arc<Self>) -> Duration {
        let backlog = self.shared.replay_bytes() as f64 / self.shared.checkpoint_bytes() as f64;
        if backlog >= 1.0 {
            self.tick();
        }
        // Restart time is bounded only if commits cannot outrun checkpoints.
        Duration::from_millis(2).mul_f64((backlog - 3.0).clamp(0.0, 25.0))
    }

    /// Ages the commits, and starts a checkpoint, a reclaim or the care of dirty logs if one is due.
    pub fn tick(self: &Arc<Self>) {
        self.shared.ledger.lock().catalog.age(&*self.shared.env.clock);
        let mut schedule = self.schedule.lock();
        if self.shared.is_closing() {
            return;
        }
        if self.shared.logs.dirty_shards() > 0 && !std::mem::replace(&mut schedule.tending, true) {
            self.tend_logs_soon();
        }
        if schedule.running {
            return;
        }
        let now = self.shared.now();
        let (quiet, gap) =
            (self.shared.governor.quiet(now), now.saturating_sub(schedule.last_start));
        let idle = self.shared.options.idle_checkpoint;
        let bytes = self.shared.replay_bytes().max(self.shared.ledger.lock().retired_bytes / 2);
        let enough = self.shared.checkpoint_bytes() / if gap >= SHORTEST_EASY_GAP { 4 } else { 1 };
        let due = match schedule.checkpoints.due {
            Some(retry) => now >= retry,
            None => {
                bytes >= enough.max(1)
                    || self.shared.needs_checkpoint_for_room()
                    || (gap >= idle && quiet >= idle)
                    || gap >= LONGEST_GAP
            }
        };
        if !schedule.requests.is_empty() || (due && self.is_needed()) {
            schedule.running = true;
            let this = self.clone();
            self.shared.env.spawn(Pool::Checkpoint, move || this.checkpoint(false));
        } else if now >= schedule.last_reclaim + RECLAIM_GAP && self.reclaimer.may_run(now) {
            (schedule.running, schedule.last_reclaim) = (true, now);
            let this = self.clone();
            self.shared.env.spawn(Pool::Checkpoint, move || {
                let spread = this.reclaimer.removal_spread();
                this.reclaimer.run(if this.shared.is_idle() { Duration::ZERO } else { spread });
                this.schedule.lock().running = false;
            });
        }
    }

    /// Calls `done` once a manifest covers all that was returned before this call.
    pub fn request(self: &Arc<Self>, done: Done) {
        let mut schedule = self.schedule.lock();
        if self.shared.is_closing() {
            drop(schedule);
            return done(Err(Error::closed()));
        }
        schedule.requests.push(done);
        drop(schedule);
        self.tick();
    }

    /// The checkpoint that closes the store. Nothing else may be running.
    pub fn last(self: &Arc<Self>, clean: bool, done: Done) {
        self.schedule.lock().requests.push(done);
        self.checkpoint(clean);
    }

    fn checkpoint(self: &Arc<Self>, closed: bool) {
        let now = self.shared.now();
        let mut schedule = self.schedule.lock();
        let requests = std::mem::take(&mut schedule.requests);
        let gap = now.saturating_sub(std::mem::replace(&mut schedule.last_start, now));
        let spread = if requests.is_empty() && self.shared.governor.quiet(now) < RECLAIM_GAP {
            gap.mul_f64(0.7).min(LONGEST_SPREAD)
        } else {
            Duration::ZERO
        };
        drop(schedule);
        self.reclaimer.set_spread(spread);
        Run::start(self.clone(), closed, requests, spread);
    }
}
