//! The clients of a load. Each belongs to one lane.

use std::thread;
use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::{Session, Target};

/// Sessions that are being opened at one time. Each may wait seconds for a target that is slow.
const OPENERS: usize = 16;
/// How often a session is used before the start. A client lets a stream go after five idle seconds.
const WARM_EVERY: Duration = Duration::from_secs(2);
/// How long before the start that ends, so that none of it is under way by then.
const QUIET: Duration = Duration::from_millis(200);

/// One lane's sessions.
pub(crate) struct Sessions {
    all: Vec<Box<dyn Session>>,
    /// Those that were given a request since the last flush.
    unflushed: Vec<usize>,
    rng: SmallRng,
}

impl Sessions {
    /// Opens `count` in all, and at least one for each of the `lanes`.
    pub fn open(target: &dyn Target, lanes: usize, count: usize) -> Vec<Self> {
        let count = count.max(lanes);
        let opened: Vec<_> = thread::scope(|scope| {
            let open = |first| (first..count).step_by(OPENERS).map(|_| target.session()).collect();
            let openers = (0..OPENERS.min(count)).map(|first| scope.spawn(move || open(first)));
            let join = |it: thread::ScopedJoinHandle<Vec<_>>| it.join().expect("a session opens");
            Vec::from_iter(openers).into_iter().flat_map(join).collect()
        });
        let new = |lane| Self {
            all: Vec::new(),
            unflushed: Vec::new(),
            rng: SmallRng::seed_from_u64(lane as u64),
        };
        let mut by_lane: Vec<_> = (0..lanes).map(new).collect();
        opened.into_iter().enumerate().for_each(|(at, it)| by_lane[at % lanes].all.push(it));
        by_lane
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The session for the next request, and its place. It is drawn, so that each one's requests are
    /// a Poisson process of their own. Taking turns would space them evenly.
    pub fn draw(&mut self) -> (usize, &mut dyn Session) {
        let at = self.rng.random_range(..self.all.len());
        if !self.unflushed.contains(&at) {
            self.unflushed.push(at);
        }
        (at, &mut *self.all[at])
    }

    pub fn flush(&mut self) {
        self.unflushed.drain(..).for_each(|at| self.all[at].flush());
    }

    /// Sleeps until `start`, and meanwhile uses the sessions in turn.
    pub fn keep_warm_until(&mut self, start: Instant) {
        let gap = WARM_EVERY / self.all.len() as u32;
        let mut next = Instant::now() + gap;
        for at in (0..self.all.len()).cycle() {
            if next.max(Instant::now()) + QUIET > start {
                break;
            }
            thread::sleep(next.saturating_duration_since(Instant::now()));
            self.all[at].keep_warm();
            next += gap;
        }
        thread::sleep(start.saturating_duration_since(Instant::now()));
    }
}
