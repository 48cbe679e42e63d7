//! Decides how fast things go, and how much memory they may hold. Nothing here does I/O, or knows
//! of the parts that it paces.
//!
//! Each part says how far [`Behind`] it is. Falling behind first gives that work more of the
//! machine ([`background`]). Only when it has all of it do commits slow down ([`throttle`]), and
//! only when their queue is then full are they refused ([`memory`]).

mod background;
mod congestion;
mod memory;
mod retry;
mod throttle;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

pub(crate) use background::{Slice, lag_to_finish, requests_at_once};
pub use memory::{Charge, Memory, Use};
pub(crate) use retry::{Backoff, Retry};

use self::background::Background;
use self::congestion::Congestion;
use self::throttle::Throttle;
use crate::DiskHealth;

/// A failed batch counts until another is saved, and for this long at least: the disk may fail only
/// some shards.
const FAILURE_LASTS: Duration = Duration::from_secs(10);

/// With no commit for this long, the store is idle, and background work need not hold back.
const IDLE: Duration = Duration::from_secs(1);

/// Work gives way to commits less as it lags, and from this lag on not at all. It then
/// catches up at twice its usual pace. Giving way for longer only ends in a burst.
const LAG_GIVING_WAY: f64 = 0.5;

/// Commits count as catching up for this long after the last sign of it.
const CATCHING_UP: Duration = Duration::from_millis(100);

/// From this lag on, work competes with commits for the cores as an equal.
const LAG_OF_HASTE: f64 = 0.75;

/// What commits leave for background work to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backlog {
    /// Logs in memory, for flushes.
    Logs,
    /// Runs, for merges.
    Merges,
    /// Commit log that a restart would replay, for checkpoints.
    Replay,
    /// Garbage on a disk that is low, for all of them.
    Space,
}

/// How far behind the work on a [`Backlog`] is.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Behind {
    /// From 0, when the work keeps to its share of the machine, to 1, when it takes all that it can.
    pub lag: f64,
    /// From 0, when commits run freely, to 1, when they crawl.
    pub pressure: f64,
}

/// How far `level` is through `range`, from 0 to 1.
pub(crate) fn ramp(level: u64, range: Range<u64>) -> f64 {
    let length = range.end.saturating_sub(range.start).max(1);
    (level.saturating_sub(range.start) as f64 / length as f64).min(1.0)
}

/// How much of such a `time` work at this `lag` leaves to commits.
fn giving_way(time: Duration, lag: f64) -> Duration {
    time.mul_f64((1.0 - lag / LAG_GIVING_WAY).max(0.0))
}

pub(crate) struct Governor {
    pub memory: Memory,
    pub congestion: Congestion,
    /// By [`Backlog`].
    behind: Mutex<[Behind; 4]>,
    checkpoints_fail: AtomicBool,
    flushes_fail: AtomicBool,
    /// By [`Backlog`]: whether the disk has failed a last try at its work, and not for lack of room.
    disk_fails: [AtomicBool; 4],
    is_flushing: AtomicBool,
    throttle: Mutex<Throttle>,
    background: Mutex<Background>,
    opened: Duration,
    /// When the last batch was saved, in microseconds; 0 before the first.
    last_batch: AtomicU64,
    /// The same for the last that the disk failed.
    failed_batch: AtomicU64,
    /// When the last trial began that passed for all that a batch writes.
    passed_trial: AtomicU64,
    /// Until when commits count as catching up.
    caught_up: AtomicU64,
}

impl Governor {
    pub fn new(budget: u64, cores: usize, now: Duration) -> Self {
        Self {
            memory: Memory::new(budget),
            congestion: Congestion::default(),
            behind: Mutex::default(),
            checkpoints_fail: AtomicBool::new(false),
            flushes_fail: AtomicBool::new(false),
            disk_fails: Default::default(),
            is_flushing: AtomicBool::new(false),
            throttle: Mutex::default(),
            background: Mutex::new(Background::new(cores)),
            opened: now,
            last_batch: AtomicU64::new(0),
            failed_batch: AtomicU64::new(0),
            passed_trial: AtomicU64::new(0),
            caught_up: AtomicU64::new(0),
        }
    }

    pub fn note_batch(&self, now: Duration) {
        self.last_batch.store((now.as_micros() as u64).max(1), Ordering::Relaxed);
    }

    /// Notes that commits are getting through a backlog of their own reads.
    pub fn note_catching_up(&self, now: Duration) {
        self.caught_up.store((now + CATCHING_UP).as_micros() as u64, Ordering::Relaxed);
    }

    /// How much longer that is known to last.
    pub fn catching_up(&self, now: Duration) -> Duration {
        Duration::from_micros(self.caught_up.load(Ordering::Relaxed)).saturating_sub(now)
    }

    /// Whether no batch has been saved since the store was opened.
    pub fn is_untouched(&self) -> bool {
        self.last_batch.load(Ordering::Relaxed) == 0
    }

    /// How long it is since the last batch, or else since the store was opened.
    pub fn quiet(&self, now: Duration) -> Duration {
        let last_batch = Duration::from_micros(self.last_batch.load(Ordering::Relaxed));
        now.saturating_sub(last_batch.max(self.opened))
    }

    pub fn is_idle(&self, now: Duration) -> bool {
        self.quiet(now) >= IDLE
    }

    /// Whether commits go on, and no backlog is near to holding them up.
    pub fn has_slack(&self, now: Duration) -> bool {
        let is_easy = |behind: &Behind| behind.lag < LAG_OF_HASTE && behind.pressure == 0.0;
        !self.is_idle(now) && self.behind.lock().iter().all(is_easy)
    }

    pub fn report(&self, backlog: Backlog, behind: Behind) {
        debug_assert!([behind.lag, behind.pressure].iter().all(|it| (0.0..=1.0).contains(it)));
        self.behind.lock()[backlog as usize] = behind;
    }

    pub fn behind(&self, backlog: Backlog) -> Behind {
        self.behind.lock()[backlog as usize]
    }

    pub fn note_checkpoint(&self, succeeded: bool) {
        self.checkpoints_fail.store(!succeeded, Ordering::Relaxed);
    }

    pub fn note_flushing(&self, is_flushing: bool) {
        self.is_flushing.store(is_flushing, Ordering::Relaxed);
    }

    pub fn note_flushes_fail(&self, fail: bool) {
        self.flushes_fail.store(fail, Ordering::Relaxed);
    }

    /// Whether the disk fails flushes that commits will come to wait for, and not for lack of room.
    pub fn flushes_fail(&self) -> bool {
        self.flushes_fail.load(Ordering::Relaxed)
    }

    pub fn disk_fails(&self, backlog: Backlog) -> bool {
        self.disk_fails[backlog as usize].load(Ordering::Relaxed)
    }

    pub fn note_disk_fails(&self, backlog: Backlog, fails: bool) {
        self.disk_fails[backlog as usize].store(fails, Ordering::Relaxed);
    }

    /// Notes when the disk failed a batch, and not for lack of room, or that it has been mended.
    pub fn note_failed_batch(&self, at: Option<Duration>) {
        self.failed_batch
            .store(at.map_or(0, |at| (at.as_micros() as u64).max(1)), Ordering::Relaxed);
    }

    pub fn note_passed_trial(&self, began: Duration) {
        self.passed_trial.store(began.as_micros() as u64, Ordering::Relaxed);
    }

    /// Whether the disk has failed a batch, and has passed neither a batch nor a trial since.
    pub fn ends_in_failure(&self) -> bool {
        let [failed, batch, trial] = [&self.failed_batch, &self.last_batch, &self.passed_trial]
            .map(|at| at.load(Ordering::Relaxed));
        failed > 0 && failed >= batch.max(trial)
    }

    /// What the store's own work says of the disk.
    pub fn failed_work(&self, now: Duration) -> DiskHealth {
        let failed = self.failed_batch.load(Ordering::Relaxed);
        let is_recent = failed > 0 && now < Duration::from_micros(failed) + FAILURE_LASTS;
        if is_recent || self.ends_in_failure() {
            DiskHealth::FailsCommits
        } else if self.disk_fails(Backlog::Logs) {
            DiskHealth::FailsFlushes
        } else if self.disk_fails(Backlog::Replay) {
            DiskHealth::FailsCheckpoints
        } else {
            DiskHealth::Sound
        }
    }

    /// The highest pressure of any backlog.
    pub fn pressure(&self) -> f64 {
        self.behind.lock().iter().map(|behind| behind.pressure).fold(0.0, f64::max)
    }

    /// How long commits have waited in all.
    pub fn held(&self) -> Duration {
        self.throttle.lock().held
    }

    /// Whether commits that add data are refused: a restart has all that it may replay, and waiting
    /// for a checkpoint is no use.
    pub fn refuses(&self) -> bool {
        self.checkpoints_fail.load(Ordering::Relaxed) && self.is_at_replay_limit()
    }

    fn is_at_replay_limit(&self) -> bool {
        self.behind(Backlog::Replay).pressure >= 1.0
    }

    /// Whether all changes are refused: the logs have all their memory, and no delete can help.
    pub fn refuses_changes(&self) -> bool {
        self.flushes_fail() && self.is_at_log_limit()
    }

    fn is_at_log_limit(&self) -> bool {
        self.behind(Backlog::Logs).pressure >= 1.0
    }

    /// Whether the logs have all their memory, and a flush is about to free some. With none under
    /// way, as on a full disk, it may take a delete to make one possible.
    fn awaits_flush(&self) -> bool {
        self.is_flushing.load(Ordering::Relaxed) && self.is_at_log_limit()
    }

    /// How long commits must wait before this is asked again, now that they have added `grown`
    /// bytes in all. A follower cannot refuse its leader's entries, so it waits instead.
    pub fn hold(&self, grown: u64, may_refuse: impl Fn() -> bool, now: Duration) -> Duration {
        // A crawl would still pass any bound in the end.
        let awaits_checkpoint = self.is_at_replay_limit() && !(self.refuses() && may_refuse());
        let stops =
            awaits_checkpoint || self.awaits_flush() || (self.refuses_changes() && !may_refuse());
        self.throttle.lock().wait(self.pressure(), stops, grown, now)
    }

    /// The lag that work on `backlog` runs at, if it has `own` lag apart from the backlog's.
    pub fn lag(&self, backlog: Backlog, own: f64, now: Duration) -> f64 {
        if self.is_idle(now) { 1.0 } else { self.backlog_lag(backlog).max(own) }
    }

    fn backlog_lag(&self, backlog: Backlog) -> f64 {
        let behind = *self.behind.lock();
        behind[backlog as usize].lag.max(behind[Backlog::Space as usize].lag)
    }

    /// Charges for a slice of work on `backlog`, and gives how long to rest before the next.
    pub fn rest(&self, backlog: Backlog, own_lag: f64, slice: Slice, now: Duration) -> Duration {
        let lag = self.lag(backlog, own_lag, now);
        // Flushes do not give way to a congested disk, since commits would soon wait for them.
        let given =
            if backlog == Backlog::Logs { Duration::ZERO } else { self.congestion.left(now) };
        // A deadline alone is no reason to compete with commits that are catching up.
        let need = if own_lag < 1.0 { self.backlog_lag(backlog) } else { own_lag };
        let given = giving_way(given, lag).max(giving_way(self.catching_up(now), need));
        self.background.lock().spend(slice, lag, now).max(given)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn at_the_replay_limit_commits_wait_for_a_checkpoint_unless_that_is_no_use() {
        let governor = Governor::new(1 << 30, 1, Duration::ZERO);
        let waits = |may_refuse, now| !governor.hold(0, || may_refuse, now).is_zero();
        governor.report(Backlog::Replay, Behind { lag: 1.0, pressure: 1.0 });
        assert!(waits(true, SECOND) && waits(true, 60 * SECOND) && !governor.refuses());
        governor.note_checkpoint(false);
        assert!(governor.refuses() && !waits(true, 61 * SECOND) && waits(false, 61 * SECOND));
        governor.report(Backlog::Replay, Behind::default());
        assert!(!governor.refuses() && !waits(false, 62 * SECOND));
    }

    #[test]
    fn a_checkpoint_on_a_disk_that_stays_congested_ends_in_time_and_without_a_burst() {
        let (governor, deadline) = (Governor::new(1 << 30, 1, Duration::ZERO), 10 * SECOND);
        governor.congestion.synced(SECOND / 1000, Duration::ZERO);
        let (mut left, mut now, mut most) = (4096, Duration::ZERO, 0);
        while left > 0 {
            governor.note_batch(now);
            governor.congestion.synced(SECOND / 100, now);
            let lag = lag_to_finish(left, deadline.saturating_sub(now));
            let requests = requests_at_once(lag).min(left);
            let slice = Slice { began: now, requests, ..Slice::default() };
            now += governor.rest(Backlog::Replay, lag, slice, now);
            (left, most) = (left - requests, most.max(requests));
        }
        assert!(now < deadline + SECOND / 10 && most <= 4, "{now:?}, {most} at once");
    }

    #[test]
    fn work_leaves_the_machine_to_commits_that_catch_up_unless_it_is_behind_or_awaited() {
        let governor = Governor::new(1 << 30, 4, Duration::ZERO);
        let rest = |own_lag, now| governor.rest(Backlog::Replay, own_lag, Slice::default(), now);
        governor.note_catching_up(SECOND);
        assert_eq!([0.0, 0.75].map(|lag| rest(lag, SECOND)), [CATCHING_UP; 2]);
        assert!(rest(1.0, SECOND).is_zero() && rest(0.0, SECOND + CATCHING_UP).is_zero());
        governor.report(Backlog::Replay, Behind { lag: LAG_GIVING_WAY, pressure: 0.0 });
        assert!(rest(0.0, SECOND).is_zero());
    }

    #[test]
    fn work_rests_only_while_commits_go_on_and_the_disk_is_not_low() {
        let governor = Governor::new(1 << 30, 1, Duration::ZERO);
        let rests = |now| {
            let slice = Slice { began: now, requests: 1, ..Slice::default() };
            !governor.rest(Backlog::Merges, 0.0, slice, now).is_zero()
        };
        governor.note_batch(SECOND);
        assert!(rests(SECOND) && !rests(3 * SECOND));
        governor.note_batch(4 * SECOND);
        governor.report(Backlog::Space, Behind { lag: 1.0, pressure: 0.0 });
        assert!(!rests(4 * SECOND));
    }
}
