//! How hard a long job works, and how it shows its progress.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;
use shardroot_store::Options;
use shardroot_store::observer::give_way;

use crate::{Error, Result};

/// How a backup, check or restore runs.
pub struct Work {
    /// The most bytes to read each second.
    // Spares a shared disk or link; that gain was not measured. Off, because a backup already holds
    // back beside a live node, and no fixed rate suits both a slow disk and a store that writes
    // fast. Set it where the link is the limit: journal/backups/beside-the-node.md.
    pub rate: Option<NonZeroU64>,
    /// How many packs or files to work on at once. Each can take about 50 MiB of memory.
    pub jobs: usize,
    /// The budget of the store that a restore opens, as in [`Options`].
    pub memory: u64,
    /// Called with the bytes done and the bytes in all, which may grow.
    pub progress: Box<dyn Fn(u64, u64) + Send + Sync>,
}

impl Default for Work {
    fn default() -> Self {
        Self {
            rate: None,
            jobs: 8,
            memory: Options::default().memory,
            progress: Box::new(|_, _| ()),
        }
    }
}

/// Paces and reports one job.
pub(crate) struct Meter<'a> {
    work: &'a Work,
    state: Mutex<Metered>,
}

struct Metered {
    done: u64,
    total: u64,
    /// When the bytes counted so far are paid for.
    due: Instant,
}

impl Work {
    /// Runs `job`, whose parallel iterators share `jobs` threads.
    pub(crate) fn run<T: Send>(&self, job: impl FnOnce(&Meter) -> Result<T> + Send) -> Result<T> {
        self.run_on(ThreadPoolBuilder::new(), job)
    }

    /// As [`run`](Self::run), but its threads give way to a node's.
    pub(crate) fn run_in_background<T: Send>(
        &self,
        job: impl FnOnce(&Meter) -> Result<T> + Send,
    ) -> Result<T> {
        self.run_on(ThreadPoolBuilder::new().start_handler(|_| give_way()), job)
    }

    fn run_on<T: Send>(
        &self,
        pool: ThreadPoolBuilder,
        job: impl FnOnce(&Meter) -> Result<T> + Send,
    ) -> Result<T> {
        let pool = pool.num_threads(self.jobs.max(1)).build();
        let pool = pool.map_err(|error| Error::Invalid(format!("{error}: ask for fewer jobs")))?;
        let state = Mutex::new(Metered { done: 0, total: 0, due: Instant::now() });
        pool.install(|| job(&Meter { work: self, state }))
    }
}

impl Meter<'_> {
    /// Adds to the bytes that the job has to read.
    pub fn expect(&self, bytes: u64) {
        self.state.lock().total += bytes;
    }

    /// Counts bytes that were read, and waits if that was too fast. An idle spell earns no credit.
    pub fn count(&self, bytes: u64) {
        let mut state = self.state.lock();
        state.done += bytes;
        (self.work.progress)(state.done, state.total.max(state.done));
        let Some(rate) = self.work.rate else { return };
        let now = Instant::now();
        state.due = state.due.max(now) + Duration::from_secs_f64(bytes as f64 / rate.get() as f64);
        let wait = state.due - now;
        drop(state);
        std::thread::sleep(wait);
    }
}
