//! The threads that answer reads, so that those which drive replication never do, and their inbox.

use std::hash::RandomState;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use shardroot_store::env::Urgency;
use tokio::runtime::Handle;

use super::answerer::{Answerer, Job};
use super::read_line::{Line, Origin};

/// Another thread is worth waking for so many queries.
pub(super) const SHARE_QUERIES: usize = 128;
/// So it is once a thread that should have come for them is this late.
const LATE: Duration = Duration::from_millis(1);

/// So much niceness halves a thread's share of a core that others want.
const HALF_SHARE: i32 = 3;

/// A suspended read can hold about a megabyte, so there is one for each so much of the budget.
const MEMORY_PER_READ: u64 = 8 << 20;
/// But a node may have this many, and a thread has no more than that.
const LEAST_SUSPENDED: usize = 32;
const MOST_SUSPENDED: usize = 128;

pub(super) struct ReadThreads {
    inbox: Arc<Inbox>,
    pub origins: RandomState,
}

pub(super) struct Inbox(Mutex<State>);

struct State {
    /// Each with when it came. The size of a quick one is its queries, and of a slow one 1.
    quick: Line<(Job, Instant)>,
    slow: Line<(Job, Instant)>,
    /// The last to fall asleep is woken first, while its caches are warm.
    asleep: Vec<Thread>,
    /// Threads that have been woken, or will look here in a moment anyway.
    coming: usize,
    is_closed: bool,
}

impl ReadThreads {
    /// Half the cores, or all but one of three or four. The rest are for commits, which wait longer
    /// if reads may have every core: journal/reads/read-turns.md.
    pub fn start(memory: u64, cold_reads: &Counter) -> Self {
        let cores = shardroot_store::env::cores();
        let count = (cores / 2).clamp((cores - 1).clamp(1, 3), 16);
        let suspended = ((memory / MEMORY_PER_READ) as usize).max(LEAST_SUSPENDED);
        let (inbox, suspended) = (Arc::new(Inbox::new()), (suspended / count).min(MOST_SUSPENDED));
        for _ in 0..count {
            let (inbox, runtime, cold_reads) =
                (inbox.clone(), Handle::current(), cold_reads.clone());
            let answer = move || {
                let _runtime = runtime.enter();
                give_way(count > (cores / 2).max(1));
                Answerer::new(inbox, suspended, cold_reads).run();
            };
            let thread = thread::Builder::new().name("read".into());
            thread.spawn(answer).expect("the system refuses to start threads");
        }
        Self { inbox, origins: RandomState::new() }
    }

    pub fn submit(&self, job: Job) {
        self.inbox.push(job);
    }
}

impl Drop for ReadThreads {
    /// The last owner may be a task, or one of these threads, so it does not wait for them.
    fn drop(&mut self) {
        let mut state = self.inbox.0.lock();
        state.is_closed = true;
        state.coming += state.asleep.len();
        state.asleep.drain(..).for_each(|thread| thread.unpark());
    }
}

impl Inbox {
    fn new() -> Self {
        let (quick, slow) = (Line::new(SHARE_QUERIES), Line::new(1));
        Self(Mutex::new(State { quick, slow, asleep: Vec::new(), coming: 0, is_closed: false }))
    }

    pub fn push(&self, job: Job) {
        let (now, queries, mut state) = (Instant::now(), job.quick_queries(), self.0.lock());
        let line = if queries > 0 { &mut state.quick } else { &mut state.slow };
        line.push(job.origin(), (job, now), queries.max(1));
        let is_late = line.next().is_some_and(|next| now.saturating_duration_since(next.1) > LATE);
        let wanted = state.quick.size().div_ceil(SHARE_QUERIES) + state.slow.size();
        if (state.coming < wanted || is_late)
            && let Some(thread) = state.asleep.pop()
        {
            state.coming += 1;
            drop(state);
            thread.unpark();
        }
    }

    pub fn take(&self, prefers_slow: bool) -> Option<Job> {
        let mut state = self.0.lock();
        let is_slow = state.quick.is_empty() || (prefers_slow && !state.slow.is_empty());
        Some(if is_slow { state.slow.pop() } else { state.quick.pop() }?.0)
    }

    /// Whether quick jobs of another caller wait.
    pub fn has_others(&self, origin: Origin) -> bool {
        self.0.lock().quick.has_others(origin)
    }

    /// Makes a short `wait`, which new jobs sit out rather than wake another thread.
    pub fn meanwhile(&self, wait: impl FnOnce()) {
        let mut state = self.0.lock();
        state.coming += 1;
        MutexGuard::unlocked(&mut state, wait);
        state.coming -= 1;
    }

    /// Waits until there may be a job. False once there will be none.
    pub fn sleep(&self) -> bool {
        let (me, mut state) = (thread::current(), self.0.lock());
        if !state.quick.is_empty() || !state.slow.is_empty() {
            return true;
        } else if state.is_closed {
            return false;
        }
        state.asleep.push(me.clone());
        while state.asleep.iter().any(|thread| thread.id() == me.id()) {
            MutexGuard::unlocked(&mut state, thread::park);
        }
        state.coming -= 1;
        true
    }
}

/// Has this thread wait for a core when it wakes. Otherwise it would often take the core of the
/// network thread that woke it. It keeps its fair share, or half of it, so other work cannot starve it.
#[expect(unsafe_code, reason = "only libc has it")]
fn give_way(halves_share: bool) {
    Urgency::Usual.apply();
    // SAFETY: all zeros is a valid `sched_param`, and it outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
    if halves_share {
        // SAFETY: it takes no pointer. On Linux it changes only this thread.
        unsafe { libc::nice(HALF_SHARE) };
    }
}
