//! Thread pools that grow with the work and shrink to nothing, so an idle store costs little.
//!
//! The system may refuse a thread at any time. So while timers run, as they do in an open store,
//! each pool keeps one. No job waits for another, so one is enough.
//!
//! No thread spins, and the one that slept last is woken first, while its caches are warm.

#![expect(clippy::disallowed_methods, reason = "this is where real threads and timers live")]

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{Job, Pool, Scheduler, Urgency, priority, start};

/// How long a thread waits for work before it ends.
const LINGER: Duration = Duration::from_secs(5);

/// How long word of slack lasts. A store that has any says so more often than this.
const SLACK: Duration = Duration::from_millis(250);

const NO_THREAD: &str = "the system refused a new thread";

pub(super) struct Threads {
    cores: usize,
    pools: [Arc<Workers>; 5],
    /// It takes the jobs of checkpoints and flushes while they have slack.
    spare: Arc<Workers>,
    slack_until: Mutex<Instant>,
    timer: Arc<Timer>,
}

struct Workers {
    name: &'static str,
    urgency: Urgency,
    most: usize,
    /// If its threads have a [low priority](priority): the pool that stands in when it can get none.
    usual: Option<Arc<Workers>>,
    state: Mutex<WorkersState>,
}

#[derive(Default)]
struct WorkersState {
    jobs: VecDeque<Job>,
    asleep: Vec<Thread>,
    threads: usize,
    /// Its last thread must stay.
    is_kept: bool,
    /// After the system has refused a thread: the most that it may have, until it is idle.
    most: Option<usize>,
}

#[derive(Default)]
struct Timer {
    state: Mutex<TimerState>,
    changed: Condvar,
}

#[derive(Default)]
struct TimerState {
    /// By deadline, then by arrival.
    due: BTreeMap<(Instant, u64), (Arc<Workers>, Job)>,
    arrivals: u64,
    running: bool,
}

impl Threads {
    pub(super) fn new() -> Self {
        let cores = super::cores();
        let pool = |name, urgency, most| {
            Arc::new(Workers { name, urgency, most, usual: None, state: Mutex::default() })
        };
        // In the order of `Pool`.
        let pools = [
            pool("commit", Urgency::Prompt, cores + 8),
            pool("wait", Urgency::Prompt, 256),
            pool("checkpoint", Urgency::Usual, 64),
            pool("background", Urgency::Usual, 64),
            pool("sync", Urgency::Prompt, 64),
        ];
        let (usual, state) = (Some(pools[Pool::Background as usize].clone()), Mutex::default());
        let spare =
            Arc::new(Workers { name: "spare", urgency: Urgency::Usual, most: 128, usual, state });
        Self { cores, pools, spare, slack_until: Instant::now().into(), timer: Arc::default() }
    }

    /// Who runs a job of `pool` after `delay`.
    fn workers(&self, pool: Pool, delay: Duration) -> &Arc<Workers> {
        let may_wait = matches!(pool, Pool::Checkpoint | Pool::Background)
            && priority::is_allowed()
            && delay < self.slack_until.lock().saturating_duration_since(Instant::now());
        if may_wait { &self.spare } else { &self.pools[pool as usize] }
    }
}

impl Scheduler for Threads {
    fn spawn(&self, pool: Pool, job: Job) {
        self.workers(pool, Duration::ZERO).push(job);
    }

    fn spawn_after(&self, delay: Duration, pool: Pool, job: Job) {
        let mut state = self.timer.state.lock();
        state.arrivals += 1;
        let key = (Instant::now() + delay, state.arrivals);
        state.due.insert(key, (self.workers(pool, delay).clone(), job));
        if !std::mem::replace(&mut state.running, true) {
            self.pools.iter().for_each(Workers::keep);
            let (timer, pools) = (self.timer.clone(), self.pools.clone());
            start("timer", move || timer.run(&pools)).expect(NO_THREAD);
        } else if state.due.first_key_value().is_some_and(|(first, _)| *first == key) {
            self.timer.changed.notify_one();
        }
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn rest(&self, length: Duration) {
        thread::sleep(length);
    }

    fn give_way(&self) {
        if self.cores == 1 {
            thread::yield_now();
        }
    }

    fn note_slack(&self) {
        *self.slack_until.lock() = Instant::now() + SLACK;
    }
}

impl Workers {
    fn push(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if let Some(sleeper) = state.asleep.pop() {
            drop(state);
            sleeper.unpark();
        } else if state.threads < state.most.unwrap_or(self.most) {
            self.grow(state);
        }
    }

    fn keep(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.is_kept = true;
        if state.threads == 0 {
            self.grow(state);
        }
    }

    fn grow(self: &Arc<Self>, mut state: MutexGuard<'_, WorkersState>) {
        state.threads += 1;
        drop(state);
        let workers = self.clone();
        if start(self.name, move || workers.run()).is_err() {
            let mut state = self.state.lock();
            state.threads -= 1;
            // It gives half back, since the rest of the process needs threads too.
            state.most = Some((state.threads / 2).max(1));
            if state.threads == 0 {
                let (usual, jobs) =
                    (self.usual.as_ref().expect(NO_THREAD), std::mem::take(&mut state.jobs));
                drop(state);
                jobs.into_iter().for_each(|job| usual.push(job));
            }
        }
    }

    fn run(&self) {
        self.urgency.apply();
        if self.usual.is_some() {
            priority::lower();
        }
        let me = thread::current();
        let mut state = self.state.lock();
        loop {
            while let Some(job) = state.jobs.pop_front() {
                // A job that panicked may have left the store half-changed, with callers waiting
                // on it for ever. Recovery is the way back.
                if MutexGuard::unlocked(&mut state, || catch_unwind(AssertUnwindSafe(job))).is_err()
                {
                    std::process::abort();
                }
            }
            if state.most.is_some_and(|most| state.threads > most) {
                state.threads -= 1;
                return;
            }
            state.asleep.push(me.clone());
            let slept = Instant::now();
            MutexGuard::unlocked(&mut state, || thread::park_timeout(LINGER));
            state.asleep.retain(|sleeper| sleeper.id() != me.id());
            if state.jobs.is_empty() && slept.elapsed() >= LINGER {
                state.most = None;
                if state.threads > 1 || !state.is_kept {
                    state.threads -= 1;
                    return;
                }
            }
        }
    }
}

impl Timer {
    fn run(&self, pools: &[Arc<Workers>]) {
        let mut state = self.state.lock();
        loop {
            let deadline = state.due.first_key_value().map(|(&(deadline, _), _)| deadline);
            match deadline {
                Some(deadline) if deadline > Instant::now() => {
                    self.changed.wait_until(&mut state, deadline);
                }
                Some(_) => {
                    let (_, (workers, job)) = state.due.pop_first().expect("it has a deadline");
                    MutexGuard::unlocked(&mut state, || workers.push(job));
                }
                None => {
                    if self.changed.wait_for(&mut state, LINGER).timed_out() && state.due.is_empty()
                    {
                        state.running = false;
                        pools.iter().for_each(|pool| pool.state.lock().is_kept = false);
                        return;
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn niceness() -> i32 {
        rustix::process::getpriority_process(None).unwrap()
    }

    #[test]
    fn only_background_work_with_slack_is_lowered_and_nothing_inherits_that() {
        let (threads, usual) = (Arc::new(Threads::new()), niceness());
        // That of a job of `pool`, and that of a job for which it starts the first thread of `next`.
        let seen = |pool, next| {
            let ((sender, seen), inner) = (mpsc::channel(), threads.clone());
            let job = move || {
                let outer = niceness();
                let report = move || sender.send([outer, niceness()]).unwrap();
                inner.spawn_after(Duration::ZERO, next, Box::new(report));
            };
            threads.spawn(pool, Box::new(job));
            seen.recv().unwrap()
        };
        let low = (usual + 10).min(19);
        priority::allow_low_priority(true);
        *threads.slack_until.lock() = Instant::now() + Duration::from_secs(3600);
        assert_eq!(seen(Pool::Background, Pool::Commit), [low, usual]);
        assert_eq!(seen(Pool::Sync, Pool::Checkpoint), [usual, low]);
        priority::allow_low_priority(false);
        assert_eq!(seen(Pool::Background, Pool::Checkpoint), [usual, usual]);
        priority::allow_low_priority(true);
        *threads.slack_until.lock() = Instant::now();
        assert_eq!(seen(Pool::Background, Pool::Checkpoint), [usual, usual]);
    }
}
