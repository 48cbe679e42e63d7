//! How long a client waits before it suspects a node.
//!
//! A full link or machine makes every node look slow, and suspicion is more work for both. So the
//! waits follow the client's own round trips, and leave out any time in which it stood still.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The least that one address may keep a search waiting before it asks the next too.
const WIDEN_AFTER: Duration = Duration::from_millis(10);
/// The least silence after which the client looks for a node to move to.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(100);
/// False alarms at other partitions stretch that to this. A silent leader has no successor sooner.
const WARY: Duration = Duration::from_millis(200);
/// A partition's own stretch it to this. Its followers, too, wait longer for a leader that was late.
pub(crate) const WARIEST: Duration = Duration::from_millis(400);
/// A longer round trip counts as this.
const LONGEST_TRIP: Duration = Duration::from_secs(1);
/// So many nodes' last round trips are kept. Most must be slow, since one or two may be sick.
const NODES: usize = 5;
const KEPT_FOR: Duration = Duration::from_secs(10);
/// A wait is made of so many sleeps.
const STEPS: u32 = 4;

/// The longest silence of late that ended in an answer.
#[derive(Default)]
pub(crate) struct FalseAlarms(Mutex<Option<(Duration, Instant)>>);

impl FalseAlarms {
    pub fn note(&self, silence: Duration) {
        let (mut last, silence) = (self.0.lock(), silence.min(WARIEST));
        if last.is_none_or(|(longest, at)| longest <= silence || at.elapsed() >= KEPT_FOR) {
            *last = Some((silence, Instant::now()));
        }
    }

    /// A wait that another like it would not outlast, up to `most`.
    pub fn wait(&self, most: Duration) -> Duration {
        let last = self.0.lock().filter(|it| it.1.elapsed() < KEPT_FOR);
        last.map_or(Duration::ZERO, |(silence, _)| most.min(silence * 3 / 2))
    }
}

#[derive(Default)]
pub(crate) struct Pace {
    trips: Mutex<VecDeque<(String, Duration, Instant)>>,
    pub false_alarms: FalseAlarms,
}

impl Pace {
    /// Notes that `addr` `took` so long over a question that needs no work, with any dial.
    pub fn note_trip(&self, addr: &str, took: Duration) {
        let mut trips = self.trips.lock();
        trips.retain(|it| it.0 != addr);
        trips.truncate(NODES - 1);
        trips.push_front((addr.into(), took.min(LONGEST_TRIP), Instant::now()));
    }

    /// What most nodes have taken of late, or zero if too few were asked.
    pub fn round_trip(&self) -> Duration {
        let (mut all, trips) = ([Duration::ZERO; NODES], self.trips.lock());
        let fresh = trips.iter().filter(|it| it.2.elapsed() < KEPT_FOR);
        all.iter_mut().zip(fresh).for_each(|(took, trip)| *took = trip.1);
        all.sort();
        all[NODES / 2]
    }

    pub fn widen_after(&self) -> Duration {
        WIDEN_AFTER.max(2 * self.round_trip())
    }

    pub fn suspect_after(&self) -> Duration {
        SUSPECT_AFTER.max(2 * self.round_trip()).max(self.false_alarms.wait(WARY))
    }
}

/// Sleeps for `span`. If this process stands still meanwhile, that counts for one step at most.
pub(crate) async fn attend(span: Duration) {
    for _ in 0..STEPS {
        sleep(span / STEPS).await;
    }
}

/// A timeout that is counted as by [`attend`].
pub(crate) async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = attend(limit) => None,
    }
}

/// The time for which a task that looks at it often has been running.
pub(crate) struct Awake {
    age: Duration,
    looked: Instant,
}

impl Awake {
    pub fn new() -> Self {
        Self { age: Duration::ZERO, looked: Instant::now() }
    }

    /// Counts the time since the last call, which was meant to be `at_most` this.
    pub fn advance(&mut self, at_most: Duration) {
        let looked = std::mem::replace(&mut self.looked, Instant::now());
        self.age += (self.looked - looked).min(2 * at_most);
    }

    pub fn age(&self) -> Duration {
        self.age
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waits_grow_only_while_most_nodes_are_slow() {
        let (pace, slow) = (Pace::default(), Duration::from_millis(300));
        ["a", "a", "a", "b"].iter().for_each(|addr| pace.note_trip(addr, slow));
        assert_eq!((pace.widen_after(), pace.suspect_after()), (WIDEN_AFTER, SUSPECT_AFTER));
        pace.note_trip("c", slow);
        assert_eq!((pace.widen_after(), pace.suspect_after()), (2 * slow, 2 * slow));
        pace.false_alarms.note(KEPT_FOR);
        pace.note_trip("a", Duration::ZERO);
        assert_eq!((pace.widen_after(), pace.suspect_after()), (WIDEN_AFTER, WARY));
        advance(KEPT_FOR).await;
        assert_eq!(pace.suspect_after(), SUSPECT_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_ends_no_wait() {
        let mut wait = Box::pin(attend(Duration::from_secs(2)));
        assert!((&mut wait).now_or_never().is_none());
        advance(Duration::from_secs(5)).await;
        let woke = Instant::now();
        wait.await;
        assert!(woke.elapsed() >= Duration::from_millis(1500));
    }
}
