//! Everything that a store takes from the world: a disk, time, threads and randomness.
//!
//! The store's work is cut into jobs that run to completion and never wait for one another. On a
//! real system they run on thread pools. A simulation runs the same jobs one at a time, in an order
//! drawn from a seed.

mod fan_out;
mod os;
mod priority;
mod slices;
mod threads;

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_channel::oneshot;

pub use os::trim_heap;
pub(crate) use os::unified_group_limit;
pub use os::{cores, memory_limit, raise_descriptor_limit, resident_bytes};
pub use priority::allow_low_priority;
pub(crate) use priority::start;
pub use slices::Urgency;

use crate::disk::{Disk, OsDisk};

/// The world that a store or an observer runs in.
#[derive(Clone)]
pub struct Env {
    /// The store's directory.
    pub disk: Arc<dyn Disk>,
    /// Time.
    pub clock: Arc<dyn Clock>,
    /// Runs jobs.
    pub scheduler: Arc<dyn Scheduler>,
    /// Draws a random number, for identities that must not repeat.
    pub random: Arc<dyn Fn() -> u64 + Send + Sync>,
}

/// Tells the time.
pub trait Clock: Send + Sync {
    /// Time since the machine started, the same for all its processes. It never goes back.
    fn monotonic(&self) -> Duration;
    /// Names this start of this machine. Two monotonic times compare only if it is the same.
    fn boot(&self) -> u64 {
        0
    }
    /// Microseconds since 1970. It may jump either way.
    fn wall_micros(&self) -> u64;
    /// The processor time that the calling thread has used. Where work takes no time, it is zero.
    fn thread_cpu(&self) -> Duration {
        Duration::ZERO
    }
}

/// A piece of work.
pub type Job = Box<dyn FnOnce() + Send>;

/// Kinds of work that must not queue behind one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// The commit pipeline, and timers.
    Commit,
    /// Waiting for the disk on a commit's behalf: shard syncs and cold reads.
    Wait,
    /// Checkpoints, and the removal of files.
    Checkpoint,
    /// Flushes and compaction.
    Background,
    /// Syncs of the commit log.
    Sync,
}

/// Runs jobs, in any order and on any thread.
pub trait Scheduler: Send + Sync {
    /// Runs `job` soon, and never before this call returns on the calling thread.
    fn spawn(&self, pool: Pool, job: Job);
    /// Runs `job` once `delay` has passed.
    fn spawn_after(&self, delay: Duration, pool: Pool, job: Job);
    /// How many jobs can compute at once.
    fn cores(&self) -> usize;
    /// Whether jobs run one at a time, in an order that a simulation chooses. Work that would
    /// otherwise stay on one thread is then cut into more jobs, to give it more orders to try.
    fn is_simulated(&self) -> bool {
        false
    }
    /// Lets a long job leave the machine to others for a while. Where jobs take no time, it need not.
    fn rest(&self, _length: Duration) {}
    /// Lets a thread that the caller has just woken run first, if that has no other core to go to.
    fn give_way(&self) {}
    /// Hears that background work has time in hand, and that nobody waits for it. The jobs of it that
    /// start in the next moments may then run behind all other work.
    fn note_slack(&self) {}
    /// A scheduler with no threads of its own runs one job here, letting time pass if it must, and
    /// says true. That is how blocking calls make progress in a simulation.
    fn run_one(&self) -> bool {
        false
    }
}

impl Env {
    /// The real world, with the store in `dir`.
    pub fn os(dir: impl Into<PathBuf>) -> Self {
        Self::os_with(Arc::new(OsDisk::new(dir)))
    }

    /// Real time and threads, with the store on `disk`.
    pub fn os_with(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            clock: Arc::new(os::OsClock),
            scheduler: Arc::new(threads::Threads::new()),
            random: Arc::new(os::random),
        }
    }

    /// Runs `job` soon.
    pub fn spawn(&self, pool: Pool, job: impl FnOnce() + Send + 'static) {
        self.scheduler.spawn(pool, Box::new(job));
    }

    /// Runs `job` once `delay` has passed.
    pub fn spawn_after(&self, delay: Duration, pool: Pool, job: impl FnOnce() + Send + 'static) {
        self.scheduler.spawn_after(delay, pool, Box::new(job));
    }

    /// Blocks until `receiver` has its value, or gives `None` if its sender is dropped. Never call
    /// this from a job.
    pub fn wait<T>(&self, receiver: oneshot::Receiver<T>) -> Option<T> {
        self.block_on(receiver).ok()
    }

    /// The same for any `work` that only jobs bring on.
    pub fn block_on<F: Future>(&self, work: F) -> F::Output {
        let mut work = pin!(work);
        loop {
            if let Poll::Ready(value) = work.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return value;
            }
            if !self.scheduler.run_one() {
                return pollster::block_on(work);
            }
        }
    }
}
