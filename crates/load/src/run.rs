//! Runs lanes side by side, and collects what they count.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use crate::lane::{Course, Lane, Traffic};
use crate::report::{Tally, Used};
use crate::sessions::Sessions;
use crate::{Report, Second, Slice, Target, Usage};

/// How a run starts, stops and shows its progress.
#[derive(Default)]
pub struct Control<'a> {
    /// When to start, so that generators on many machines line up. By default, at once.
    pub start_at: Option<SystemTime>,
    /// Requests due in this much time from the start are checked, but neither timed nor counted.
    pub warmup: Duration,
    /// Setting it ends the run early.
    pub stop: Arc<AtomicBool>,
    /// Gets the figures of each second after the warm-up.
    pub each_second: Option<&'a mut dyn FnMut(&Second)>,
    /// Has each second's figures come with the histograms of so many equal parts of it.
    pub slices: Option<NonZeroU32>,
    /// Leaves out what the servers used, since a server that is overloaded takes seconds to say.
    pub skips_servers: bool,
}

/// Sends each of `traffics` from a thread of its own, over so many `connections` in all.
pub fn run(
    target: &dyn Target,
    traffics: Vec<impl Traffic>,
    connections: usize,
    control: Control,
) -> Report {
    let mut sessions = Sessions::open(target, traffics.len(), connections);
    run_on(target, traffics, &mut sessions, control)
}

/// The same over `sessions` that are open, with those of one lane for each of `traffics`.
pub(crate) fn run_on(
    target: &dyn Target,
    traffics: Vec<impl Traffic>,
    sessions: &mut [Sessions],
    mut control: Control,
) -> Report {
    assert_eq!(traffics.len(), sessions.len());
    let tallies: Vec<Mutex<Tally>> = traffics.iter().map(|_| Mutex::default()).collect();
    let asks = !control.skips_servers;
    let usage = || [Usage::of(std::process::id()), asks.then(|| target.server_usage()).flatten()];
    let mut before = usage();

    let now = SystemTime::now();
    let delay = control.start_at.and_then(|at| at.duration_since(now).ok()).unwrap_or_default();
    let (start, warmup) = (Instant::now() + delay, control.warmup);
    let (numbered, is_one_store) = (target.numbers_commits(), target.is_one_store());
    let course = Course { start, warmup, numbered, is_one_store, stop: &control.stop };
    let (timed_from, timed_from_wall) = (start + warmup, now + delay + warmup);

    let mut total = Tally::default();
    let (running, ended) = channel::<()>();
    let ended_by = |deadline: Instant| {
        let timeout = deadline.saturating_duration_since(Instant::now());
        ended.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected)
    };
    let elapsed = thread::scope(|scope| {
        for ((traffic, sessions), tally) in traffics.into_iter().zip(sessions).zip(&tallies) {
            let running = running.clone();
            let lane = move || {
                Lane::new(course, traffic, sessions, tally).run();
                drop(running);
            };
            thread::Builder::new().name("load".into()).spawn_scoped(scope, lane).expect("a thread");
        }
        drop(running);
        if !(delay + warmup).is_zero() && !ended_by(timed_from) {
            before = usage();
        }
        let parts = control.slices.map_or(1, NonZeroU32::get);
        for second in 0.. {
            let (mut tally, mut slices, mut last) = (Tally::default(), Vec::<Slice>::new(), false);
            for part in 1..=parts {
                let until = Duration::from_secs(second) + Duration::from_secs(part.into()) / parts;
                last = ended_by(timed_from + until);
                let mut slice = Tally::default();
                for lane in &tallies {
                    let taken = std::mem::take(&mut *lane.lock());
                    slice.add(taken);
                }
                slices.extend(control.slices.map(|_| slice.slice(until)));
                tally.add(slice);
                if last {
                    break;
                }
            }
            if let Some(each_second) = &mut control.each_second {
                each_second(&tally.second(second, slices));
            }
            total.add(tally);
            if last {
                break;
            }
        }
        timed_from.elapsed()
    });
    let after = usage();
    let [own, servers] = [0, 1].map(|which| after[which]?.since(before[which]?));
    let store = if target.has_servers() { servers } else { own };
    total.report(timed_from_wall, elapsed, Used { own, servers, store })
}
