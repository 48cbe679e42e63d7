//! Lets background work run behind commits, while that cannot starve it.
//!
//! A thread needs no privilege to lower its priority, but it can never take that back, and the threads
//! that it starts inherit it. So a job is given to a low thread or a usual one as it starts, and a low
//! thread has its threads started for it. See journal/commits/cores.md.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{OnceLock, mpsc};
use std::{io, thread};

use super::Job;

/// Such a thread weighs a ninth of a usual one, so it gets on even if the cores fill up under it. It
/// may hold a lock, or be the last of a killed process, which has all the memory to give back.
const NICENESS: i32 = 10;

static IS_ALLOWED: AtomicBool = AtomicBool::new(false);
/// The way to a usual thread that starts others.
static STARTER: OnceLock<Option<mpsc::Sender<Job>>> = OnceLock::new();

thread_local!(static IS_LOW: Cell<bool> = const { Cell::new(false) });

/// Says whether this process has its cores to itself, and leaves them idle at times. Only then does
/// a store's background work run at a low priority. Call it from a thread of the usual one.
pub fn allow_low_priority(is_allowed: bool) {
    let starter = || {
        let (sender, jobs) = mpsc::channel::<Job>();
        start("starter", move || jobs.into_iter().for_each(|job| job())).ok().map(|()| sender)
    };
    IS_ALLOWED.store(is_allowed && STARTER.get_or_init(starter).is_some(), Relaxed);
}

pub(super) fn is_allowed() -> bool {
    IS_ALLOWED.load(Relaxed)
}

/// Lowers this thread's priority for good.
pub(super) fn lower() {
    IS_LOW.set(true);
    // If it is refused, commits only wait a little longer.
    let _ = rustix::process::nice(NICENESS);
}

/// Starts a thread that does not inherit a [lowered](lower) priority.
pub(crate) fn start(name: &'static str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let spawn = move || thread::Builder::new().name(format!("sr-{name}")).spawn(body).map(drop);
    let Some(starter) = STARTER.get().and_then(Option::as_ref).filter(|_| IS_LOW.get()) else {
        return spawn();
    };
    let (sender, started) = mpsc::channel();
    starter.send(Box::new(move || drop(sender.send(spawn())))).expect("the starter never ends");
    started.recv().expect("the starter runs every job")
}
