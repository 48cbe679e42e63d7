//! Checkpoints: sync the shard logs that changed, then publish a manifest, so that the commit log
//! before it is needed only as history. This file decides when one is due, and `run` carries it out.

mod aside;
mod dirty;
mod mend;
mod run;
mod sums;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

pub(crate) use aside::put_back;

use self::run::Run;
use crate::env::Pool;
use crate::format::{Dir, Name};
use crate::governor::{Backlog, Behind, Retry, ramp};
use crate::reclaim::Reclaimer;
use crate::shared::{Part, Shared};
use crate::{Error, Result};

/// Under steady light load, this bounds how long dead files wait.
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// A segment can expire, and the next be ended, only once a checkpoint has passed it. If history has
/// a stated age, that checkpoint starts within one such part of it, and takes at most another.
const PARTS_OF_AGE: u32 = 8;
/// Each dirty log costs a sync this often, however little it has. A checkpoint that comes sooner
/// than this must be forced by the full `checkpoint_bytes`.
const SHORTEST_EASY_GAP: Duration = Duration::from_secs(15);
/// The longest that a checkpoint under load should take.
const LONGEST_RUN: Duration = Duration::from_secs(10);
/// When checkpoints are forced sooner than that gap, each syncs only a share of the logs, and at
/// least one part in this many. A restart may have to read the records of that many checkpoints.
const MOST_TURNS: u64 = 4;
/// After a crash, the commits that were replayed age only once a checkpoint has them. So the first
/// comes this soon, in case the next crash does too.
const AFTER_REPLAY: Duration = Duration::from_millis(500);
/// It takes about this long, since the flushes that are done again count only from the one after it.
const RUN_AFTER_REPLAY: Duration = Duration::from_millis(500);
/// How often pins and history are looked at.
const RECLAIM_GAP: Duration = Duration::from_secs(1);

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
    /// The checkpoint that runs has taken some of those.
    has_callers: bool,
    next_generation: u64,
    last_start: Duration,
    /// The open replayed commits, and no checkpoint has begun since.
    has_replayed: bool,
    /// Commits were going on when the last checkpoint started by itself.
    was_busy: bool,
    /// That checkpoint left logs to later ones.
    defers: bool,
    checkpoints: Retry,
    last_reclaim: Duration,
    /// The last checkpoint could not read a file.
    obstacle: Option<Error>,
    /// It is known that no carried parts are [set aside](aside).
    has_none_aside: bool,
}

impl Part for Checkpointer {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Checkpointer {
    pub fn new(shared: Arc<Shared>, reclaimer: Arc<Reclaimer>, now: Duration) -> Arc<Self> {
        let next_generation = shared.published().manifest.generation + 1;
        let (last_start, has_replayed) = (now, shared.replay_bytes() > 0);
        let schedule =
            Mutex::new(Schedule { next_generation, last_start, has_replayed, ..<_>::default() });
        Arc::new(Self { shared, reclaimer, schedule, on_room: OnceLock::new() })
    }

    /// Has `listener` called whenever a checkpoint ends on a disk that is low.
    pub fn on_room(&self, listener: impl Fn() + Send + Sync + 'static) {
        assert!(self.on_room.set(Box::new(listener)).is_ok(), "there is one listener");
    }

    pub fn is_running(&self) -> bool {
        self.schedule.lock().running
    }

    /// Whether a caller waits for the checkpoint that runs, or for the next.
    pub fn is_awaited(&self) -> bool {
        let schedule = self.schedule.lock();
        !schedule.requests.is_empty() || schedule.has_callers
    }

    /// The read error that ended the last checkpoint. It is given once.
    pub fn take_obstacle(&self) -> Option<Error> {
        self.schedule.lock().obstacle.take()
    }

    /// Whether anything has changed since the manifest in force.
    pub fn is_needed(&self) -> bool {
        let published = self.shared.published();
        let ledger = self.shared.ledger.lock();
        !published.is_final(ledger.version, ledger.saved().index) || published.has_old_pages()
    }

    fn part_of_age(&self) -> Duration {
        self.shared.options.history_age.map_or(Duration::MAX, |age| age / PARTS_OF_AGE)
    }

    /// Whether the log has left a segment that a restart would still read.
    fn has_segment_to_pass(&self) -> bool {
        let first = self.shared.published().manifest.synced().end.segment;
        first < self.shared.ledger.lock().saved().end.segment
    }

    /// Commit-log bytes before the manifest in force that hold copies for the logs it left unsynced.
    pub fn unsynced_bytes(&self) -> u64 {
        let manifest = &self.shared.published().manifest;
        let (start, end) = (manifest.synced().end, manifest.overview.position.end);
        let segments = self.shared.segments.within(start.segment..end.segment);
        let whole: u64 = segments.into_iter().map(Name::segment_size).sum();
        (whole + end.offset).saturating_sub(start.offset)
    }

    /// Runs after batches are saved. It must be quick.
    pub fn after_batches(self: &Arc<Self>) {
        if self.report_backlog() >= self.shared.checkpoint_bytes() {
            self.tick();
        }
    }

    /// Tells the governor how much a restart would replay, and gives that.
    fn report_backlog(&self) -> u64 {
        // Locked so that a stale figure cannot replace a newer one, and stop commits for good.
        let _schedule = self.schedule.lock();
        let replay = self.shared.replay_bytes();
        let quarter = self.shared.checkpoint_bytes().max(1 << 20) / 4;
        let lag = ramp(replay, 7 * quarter..9 * quarter);
        let pressure = ramp(replay, 10 * quarter..14 * quarter);
        self.shared.governor.report(Backlog::Replay, Behind { lag, pressure });
        replay
    }

    /// Ages the commits, and starts a checkpoint, a reclaim or the care of dirty logs if one is due.
    pub fn tick(self: &Arc<Self>) {
        self.shared.ledger.lock().age(&*self.shared.env.clock);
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
        // A commit will probably return the replayed root at once, which saves a checkpoint before it.
        let awaits_return = schedule.has_replayed && !self.shared.ledger.lock().knows_returned();
        let due = match schedule.checkpoints.due {
            Some(retry) => now >= retry,
            None => {
                (bytes >= enough.max(1) && !awaits_return)
                    || self.shared.needs_checkpoint_for_room()
                    || (gap >= self.part_of_age() && self.has_segment_to_pass())
                    || (gap >= idle && quiet >= idle)
                    || gap >= if schedule.has_replayed { AFTER_REPLAY } else { LONGEST_GAP }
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
                this.reclaimer.run(this.shared.is_idle());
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

    /// Has the next checkpoint write every page anew, so that no file keeps an outdated one.
    pub fn renew_pages(&self) {
        let mut ledger = self.shared.ledger.lock();
        ledger.version += 1;
        ledger.pages_outdated = ledger.version;
    }

    /// Has the manifest and its pages written anew if `error` is damage to them. All that they say
    /// is in memory, until the store closes.
    pub fn replace_if_damaged(&self, error: &Error) {
        if matches!(error, Error::Damaged { file, .. } if file.starts_with(Dir::Manifests.path())) {
            self.renew_pages();
        }
    }

    /// Reads back both twins of the manifest in force and of its pages, and does the same.
    pub fn renew_if_damaged(&self) {
        let published = self.shared.published();
        let errors = published.manifest.check_twins(&self.shared.files);
        // A later checkpoint may have had those files removed.
        for error in errors.iter().filter(|_| Arc::ptr_eq(&published, &self.shared.published())) {
            tracing::warn!(%error, "a file of the manifest in force cannot be read back");
            self.replace_if_damaged(error);
        }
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
        let follows_crash = std::mem::take(&mut schedule.has_replayed);
        schedule.has_callers = !requests.is_empty();
        schedule.was_busy = requests.is_empty() && !self.shared.is_idle();
        // It should end well before the next one is due. The first after a crash comes early, which
        // says nothing of that.
        let time = if follows_crash { RUN_AFTER_REPLAY } else { gap.mul_f64(0.7).min(LONGEST_RUN) };
        let time = time.min(self.part_of_age());
        let deadline = schedule.was_busy.then(|| now + time);
        let turns = if schedule.was_busy { self.turns(gap, now) } else { 1 };
        schedule.defers = turns > 1;
        drop(schedule);
        Run::start(self.clone(), closed, requests, deadline, turns, true);
    }

    /// Over how many checkpoints to spread the syncs of the logs, if they come `gap` apart. A log
    /// waits only while commits go on, and while history would keep its copies anyway.
    ///
    /// A store cannot go back past its manifest, so only a peer could make up for such a copy.
    fn turns(&self, gap: Duration, now: Duration) -> usize {
        let (shared, level) = (&self.shared, self.shared.space.level());
        let may_wait = shared.is_replica() || shared.options.defers_log_syncs;
        if !may_wait
            || level.is_low()
            || shared.governor.quiet(now) >= shared.options.idle_checkpoint
        {
            return 1;
        }
        let kept_for = shared.options.history_age.map_or(Duration::MAX, |age| age / 2);
        let in_time = SHORTEST_EASY_GAP.min(kept_for).div_duration_f64(gap) as u64;
        let history = shared.options.history_bytes(level.total().bytes);
        in_time.min(history / shared.checkpoint_bytes()).clamp(1, MOST_TURNS) as usize
    }
}
