//! Spreads work over several jobs, and goes on when the last has finished, with no job waiting.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::{Env, Pool};

struct FanOut<R, W, T> {
    count: usize,
    next: AtomicUsize,
    work: W,
    gathered: Mutex<Gathered<R, T>>,
}

struct Gathered<R, T> {
    results: Vec<(usize, R)>,
    then: Option<T>,
}

impl Env {
    /// Calls `work` with each number below `count`, on this thread and up to `width - 1` jobs.
    /// Whichever finishes last calls `then` with the results, in order.
    pub fn fan_out<R, W, T>(&self, pool: Pool, width: usize, count: usize, work: W, then: T)
    where
        R: Send + 'static,
        W: Fn(usize) -> R + Send + Sync + 'static,
        T: FnOnce(Vec<R>) + Send + 'static,
    {
        let jobs = width.min(count).max(1);
        let gathered =
            Mutex::new(Gathered { results: Vec::with_capacity(count), then: Some(then) });
        let shared = Arc::new(FanOut { count, next: AtomicUsize::new(0), work, gathered });
        for _ in 1..jobs {
            let shared = shared.clone();
            self.spawn(pool, move || shared.run());
        }
        shared.run();
    }
}

impl<R, W: Fn(usize) -> R, T: FnOnce(Vec<R>)> FanOut<R, W, T> {
    fn run(&self) {
        let claims = std::iter::repeat_with(|| self.next.fetch_add(1, Ordering::Relaxed));
        let mine: Vec<_> =
            claims.take_while(|&at| at < self.count).map(|at| (at, (self.work)(at))).collect();
        let mut gathered = self.gathered.lock();
        gathered.results.extend(mine);
        if gathered.results.len() == self.count
            && let Some(then) = gathered.then.take()
        {
            let mut results = std::mem::take(&mut gathered.results);
            drop(gathered);
            results.sort_by_key(|&(at, _)| at);
            then(results.into_iter().map(|(_, result)| result).collect());
        }
    }
}
