//! Checkpoints: sync the shard logs that changed, then publish a manifest, so that the commit log
//! before it is needed only as history. This file decides when one is due, and `run` carries it out.

mod dirty;
mod history;
mod mend;
mod reclaim;
mod removals;
mod run;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub(crate) use reclaim::{Garbage, Held, Reclaimer};

use self::removals::Removals;
use self::run::Run;
use crate::catalog::Catalog;
use crate::core::Core;
use crate::env::Pool;
use crate::format::Extent;
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::maintenance::Backoff;
use crate::{Error, Result, ShardId};

/// Under steady light load, this bounds how long dead files wait.
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// A checkpoint costs a sync for each dirty shard, however little it covers. One that comes sooner
/// than this must be forced by the full `checkpoint_bytes`.
const SHORTEST_EASY_GAP: Duration = Duration::from_secs(15);
/// The longest that one checkpoint's syncs are spread over.
const LONGEST_SPREAD: Duration = Duration::from_secs(10);
/// How often pins and history are looked at.
const RECLAIM_GAP: Duration = Duration::from_secs(1);

type Done = Box<dyn FnOnce(Result<()>) + Send>;

pub(crate) struct Checkpointer {
    schedule: Mutex<Schedule>,
    published: Mutex<Arc<Published>>,
    reclaimer: Mutex<Reclaimer>,
    removals: Mutex<Removals>,
    /// Trees that recovery pointed at copies in the commit log, and where the same bytes are once
    /// a checkpoint has reached the index given.
    pub relocations: Mutex<Option<Relocations>>,
}

pub(crate) type Relocations = (u64, Vec<(ShardId, Vec<Extent>)>);

/// The manifest in force.
pub(crate) struct Published {
    pub manifest: Manifest,
    pub catalog: Catalog,
    /// The ledger's `version` and `log_bytes` when it was taken.
    version: u64,
    log_bytes: u64,
}

#[derive(Default)]
struct Schedule {
    /// A checkpoint or a reclaim is under way. One runs at a time.
    running: bool,
    /// A job is going round the dirty logs.
    tending: bool,
    requests: Vec<Done>,
    next_generation: u64,
    last_commit: Duration,
    last_start: Duration,
    /// What the last checkpoint's syncs were spread over.
    spread: Duration,
    checkpoints: Retry,
    reclaims: Retry,
    last_reclaim: Duration,
    last_roll: Duration,
}

/// Spaces out the tries of work that keeps failing.
#[derive(Default)]
struct Retry {
    backoff: Backoff,
    /// If the last try failed: when the next may start.
    due: Option<Duration>,
}

impl Retry {
    fn ended(&mut self, succeeded: bool, now: Duration) {
        match succeeded {
            true => *self = Self::default(),
            false => self.due = Some(now + self.backoff.next(false)),
        }
    }
}

impl Checkpointer {
    pub fn new(manifest: Manifest, catalog: Catalog, reclaimer: Reclaimer, now: Duration) -> Self {
        let next_generation = manifest.generation + 1;
        let schedule =
            Schedule { next_generation, last_commit: now, last_start: now, ..Schedule::default() };
        Self {
            schedule: Mutex::new(schedule),
            published: Mutex::new(Arc::new(Published {
                manifest,
                catalog,
                version: 0,
                log_bytes: 0,
            })),
            reclaimer: Mutex::new(reclaimer),
            removals: Mutex::default(),
            relocations: Mutex::default(),
        }
    }

    pub fn published(&self) -> Arc<Published> {
        self.published.lock().clone()
    }

    pub fn is_running(&self) -> bool {
        self.schedule.lock().running
    }
}

impl Core {
    /// Commit-log bytes that a restart would replay.
    pub fn replay_bytes(&self) -> u64 {
        let covered = self.checkpointer.published().log_bytes;
        self.ledger.lock().log_bytes - covered
    }

    /// Whether anything has changed since the manifest in force.
    pub fn needs_checkpoint(&self) -> bool {
        let published = self.checkpointer.published();
        let ledger = self.ledger.lock();
        ledger.version != published.version || ledger.saved().index > published.manifest.vouched
    }

    /// Whether the disk needs the room that a checkpoint frees.
    pub fn needs_checkpoint_for_room(&self) -> bool {
        self.space.level().needs_checkpoint(self.replay_bytes())
    }

    pub fn note_commits(self: &Arc<Self>) {
        self.checkpointer.schedule.lock().last_commit = self.now();
        let backlog = self.replay_bytes() as f64 / self.checkpoint_bytes() as f64;
        if backlog >= 1.0 {
            self.tick_checkpoints();
        }
        // Restart time is bounded only if commits cannot outrun checkpoints.
        self.hold_commits(Duration::from_millis(2).mul_f64((backlog - 3.0).clamp(0.0, 25.0)));
    }

    /// Ages the commits, and starts a checkpoint, a reclaim or the care of dirty logs if one is due.
    pub fn tick_checkpoints(self: &Arc<Self>) {
        self.ledger.lock().catalog.age(&*self.env.clock);
        let mut schedule = self.checkpointer.schedule.lock();
        if self.is_closing() {
            return;
        }
        if self.logs.dirty_shards() > 0 && !std::mem::replace(&mut schedule.tending, true) {
            self.tend_logs_soon();
        }
        if schedule.running {
            return;
        }
        let now = self.now();
        let (quiet, gap) =
            (now.saturating_sub(schedule.last_commit), now.saturating_sub(schedule.last_start));
        let idle = self.options.idle_checkpoint;
        let bytes = self.replay_bytes().max(self.ledger.lock().retired_bytes / 2);
        let enough = self.checkpoint_bytes() / if gap >= SHORTEST_EASY_GAP { 4 } else { 1 };
        let due = match schedule.checkpoints.due {
            Some(retry) => now >= retry,
            None => {
                bytes >= enough.max(1)
                    || self.needs_checkpoint_for_room()
                    || (gap >= idle && quiet >= idle)
                    || gap >= LONGEST_GAP
            }
        };
        if !schedule.requests.is_empty() || (due && self.needs_checkpoint()) {
            schedule.running = true;
            let core = self.clone();
            self.env.spawn(Pool::Checkpoint, move || core.checkpoint(false));
        } else if now >= schedule.last_reclaim + RECLAIM_GAP && Some(now) >= schedule.reclaims.due {
            (schedule.running, schedule.last_reclaim) = (true, now);
            let core = self.clone();
            self.env.spawn(Pool::Checkpoint, move || {
                core.reclaim(if core.is_idle() { Duration::ZERO } else { core.removal_spread() });
                core.checkpointer.schedule.lock().running = false;
            });
        }
    }

    /// Calls `done` once a manifest covers all that was returned before this call.
    pub fn request_checkpoint(self: &Arc<Self>, done: Done) {
        let mut schedule = self.checkpointer.schedule.lock();
        if self.is_closing() {
            drop(schedule);
            return done(Err(Error::closed()));
        }
        schedule.requests.push(done);
        drop(schedule);
        self.tick_checkpoints();
    }

    /// The checkpoint that closes the store. Nothing else may be running.
    pub fn last_checkpoint(self: &Arc<Self>, clean: bool, done: Done) {
        self.checkpointer.schedule.lock().requests.push(done);
        self.checkpoint(clean);
    }

    /// Has the spare segments made, now that the log has moved on from the one that ends at `end`.
    pub fn prepare_segments(self: &Arc<Self>, end: Place) {
        let now = self.now();
        let took = now.saturating_sub(std::mem::replace(
            &mut self.checkpointer.schedule.lock().last_roll,
            now,
        ));
        let rate = (end.offset as f64 / took.as_secs_f64().max(0.001)) as u64;
        self.spawn(Pool::Checkpoint, move |core| {
            // Without it, the record that needs the segment makes a plain one.
            if !core.space.look().is_short()
                && let Err(error) = core.segments.prepare(end.segment + 1, rate)
            {
                tracing::warn!(%error, "could not prepare the next commit-log segment");
            }
            // The oldest segment may expire now, and be the next spare.
            if !core.checkpointer.reclaimer.is_locked() {
                core.reclaim(core.removal_spread());
            }
        });
    }

    fn is_idle(&self) -> bool {
        self.now() >= self.checkpointer.schedule.lock().last_commit + self.options.idle_checkpoint
    }

    /// A reader that ends frees as many files as a checkpoint does, so they get as long to go.
    fn removal_spread(&self) -> Duration {
        self.checkpointer.schedule.lock().spread.max(RECLAIM_GAP)
    }

    fn checkpoint_bytes(&self) -> u64 {
        // A crash undoes the flushes since the last checkpoint, and their logs must fit in memory.
        self.options.checkpoint_bytes.clamp(1, (self.options.memory / 2).max(16 << 20))
    }

    fn checkpoint(self: &Arc<Self>, closed: bool) {
        let now = self.now();
        let mut schedule = self.checkpointer.schedule.lock();
        let requests = std::mem::take(&mut schedule.requests);
        let gap = now.saturating_sub(std::mem::replace(&mut schedule.last_start, now));
        let spread = if requests.is_empty() && now < schedule.last_commit + RECLAIM_GAP {
            gap.mul_f64(0.7).min(LONGEST_SPREAD)
        } else {
            Duration::ZERO
        };
        schedule.spread = spread;
        drop(schedule);
        Run::start(self.clone(), closed, requests, spread);
    }
}
