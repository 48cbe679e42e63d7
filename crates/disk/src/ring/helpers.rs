//! Threads that wait for the device on a ring's behalf: for opens, and for all reads where io_uring
//! is forbidden. They start as they are needed, and end when they have been idle for a while.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Request;

const MOST_THREADS: usize = 32;
const LINGER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Helpers {
    shared: Arc<Shared>,
    /// Requests that have not been given back.
    pub under_way: usize,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    requests: VecDeque<(usize, Request)>,
    ended: Vec<(usize, Request)>,
    threads: usize,
    /// The ring's thread while it waits, and for how many requests.
    waiter: Option<(Thread, usize)>,
}

impl Helpers {
    pub fn push(&mut self, tag: usize, request: Request) {
        self.under_way += 1;
        let mut state = self.shared.state.lock();
        state.requests.push_back((tag, request));
        if !self.shared.has_work.notify_one() && state.threads < MOST_THREADS {
            let shared = self.shared.clone();
            let started = crate::env::start("fetch", move || shared.help());
            state.threads += usize::from(started.is_ok());
        }
        // The system may refuse a thread at any time.
        if state.threads == 0 {
            Shared::perform_all(&mut state);
        }
    }

    /// As [`Queue::reap`](super::Queue::reap).
    pub fn reap(&mut self, patience: Duration, ended: &mut Vec<(usize, Request)>) {
        let mut state = self.shared.state.lock();
        if state.ended.len() < self.under_way && !patience.is_zero() {
            state.waiter = Some((thread::current(), self.under_way));
            MutexGuard::unlocked(&mut state, || thread::park_timeout(patience));
            state.waiter = None;
        }
        self.under_way -= state.ended.len();
        ended.append(&mut state.ended);
    }
}

impl Shared {
    fn help(&self) {
        let mut state = self.state.lock();
        loop {
            Self::perform_all(&mut state);
            if self.has_work.wait_for(&mut state, LINGER).timed_out() && state.requests.is_empty() {
                state.threads -= 1;
                return;
            }
        }
    }

    fn perform_all(state: &mut MutexGuard<'_, State>) {
        while let Some((tag, mut request)) = state.requests.pop_front() {
            MutexGuard::unlocked(state, || request.perform());
            state.ended.push((tag, request));
            let ended = state.ended.len();
            if let Some((waiter, _)) = state.waiter.take_if(|(_, wanted)| ended >= *wanted) {
                waiter.unpark();
            }
        }
    }
}
