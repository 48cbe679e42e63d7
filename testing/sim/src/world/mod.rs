//! One timeline of jobs, shared by every machine of a simulation.

mod machine;
mod process;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use shardroot_store::env::Job;

pub use machine::Machine;
pub use process::Process;

use crate::SimDisk;

/// A run that gets this far is waiting for something that will never come.
const END_OF_TIME: Duration = Duration::from_secs(12 * 3600);

/// Owns a simulation. Dropping it frees the jobs and hooks, which hold their stores alive, so make
/// it first and let it go last. Its methods are those of [`Timeline`].
pub struct World(Timeline);

/// A handle to a [`World`], for jobs and hooks to keep.
#[derive(Clone)]
pub struct Timeline(Arc<Mutex<State>>);

struct State {
    rng: Rng,
    now: Duration,
    /// By due time, then by the order of queueing.
    queue: BTreeMap<(Duration, u64), (Option<Process>, Job)>,
    queued: u64,
    processes: Vec<Process>,
}

impl World {
    /// An empty world at time 0.
    pub fn new(seed: u64) -> Self {
        Self(Timeline(Arc::new(Mutex::new(State {
            rng: Rng::with_seed(seed),
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            queued: 0,
            processes: Vec::new(),
        }))))
    }

    /// A handle that can be cloned.
    pub fn timeline(&self) -> Timeline {
        self.0.clone()
    }
}

impl Deref for World {
    type Target = Timeline;

    fn deref(&self) -> &Timeline {
        &self.0
    }
}

impl Drop for World {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        let (queue, processes) =
            (std::mem::take(&mut state.queue), std::mem::take(&mut state.processes));
        drop(state);
        drop(queue);
        processes.iter().for_each(Process::release);
    }
}

impl Timeline {
    /// A new machine with an empty disk.
    pub fn machine(&self) -> Machine {
        self.machine_with(SimDisk::new(self.rng().u64(..)))
    }

    /// A new machine with `disk`.
    pub fn machine_with(&self, disk: SimDisk) -> Machine {
        Machine::new(self.clone(), disk)
    }

    /// A new generator, seeded from the world's.
    pub fn rng(&self) -> Rng {
        self.0.lock().rng.fork()
    }

    /// Time since the world began.
    pub fn now(&self) -> Duration {
        self.0.lock().now
    }

    /// When the next job is due.
    pub fn next_due(&self) -> Option<Duration> {
        self.0.lock().queue.first_key_value().map(|(&(due, _), _)| due)
    }

    /// Runs `job`, which belongs to no process, exactly `delay` from now.
    pub fn after(&self, delay: Duration, job: impl FnOnce() + Send + 'static) {
        self.push(delay, None, Box::new(job));
    }

    /// Moves on to the next job and runs it. False if there is none. A hook may call this.
    pub fn step(&self) -> bool {
        let mut state = self.0.lock();
        let Some(((due, _), (process, job))) = state.queue.pop_first() else { return false };
        state.now = state.now.max(due);
        drop(state);
        assert!(due < END_OF_TIME, "the simulation is stuck: {END_OF_TIME:?} have passed");
        match process {
            Some(process) => process.run(job),
            None => job(),
        }
        true
    }

    /// Lets exactly `span` pass.
    pub fn run_for(&self, span: Duration) {
        self.run_until(span, || false);
    }

    /// Runs jobs until `done` says true, or `limit` has passed. Says whether it was done.
    pub fn run_until(&self, limit: Duration, mut done: impl FnMut() -> bool) -> bool {
        let end = self.now() + limit;
        while !done() {
            if self.next_due().is_none_or(|due| due > end) {
                let mut state = self.0.lock();
                state.now = state.now.max(end);
                return false;
            }
            self.step();
        }
        true
    }

    fn push(&self, delay: Duration, process: Option<Process>, job: Job) {
        let mut state = self.0.lock();
        state.queued += 1;
        let key = (state.now + delay, state.queued);
        state.queue.insert(key, (process, job));
    }

    /// Takes the jobs of `process` off the timeline, each with how long it had left to wait.
    fn withdraw(&self, process: &Process) -> Vec<(Duration, Job)> {
        let mut state = self.0.lock();
        let now = state.now;
        let jobs = state.queue.extract_if(.., |_, (owner, _)| owner.as_ref() == Some(process));
        jobs.map(|((due, _), (_, job))| (due.saturating_sub(now), job)).collect()
    }

    fn processes(&self) -> Vec<Process> {
        self.0.lock().processes.clone()
    }
}
