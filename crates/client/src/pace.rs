//! How long a client waits before it suspects a node.
//!
//! A full link or machine makes every node look slow, and suspicion is more work for both. So the
//! waits follow the client's own round trips, and leave out any time in which it stood still.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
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
/// A node with more connections than this has a crowd, and one with [`MOST_CROWDS`] times as many the largest.
const CROWD: u32 = 1000;
const MOST_CROWDS: u32 = 10;
/// A crowd's clients each ask seldom, so they remember a false alarm for up to this long.
const KEPT_IN_CROWD: Duration = Duration::from_secs(30);

/// The silences of late that ended in an answer.
///
/// A search costs several times the request that it is for. If each of a crowd's requests made one,
/// those would keep the nodes as slow as made the crowd search. So the larger the crowd, the longer a
/// silence may be that its clients have got used to: journal/commits/crowds-that-suspect.md.
#[derive(Default)]
pub(crate) struct FalseAlarms {
    /// The longest, faded by the time of the last, and when that was.
    last: Mutex<Option<(Duration, Instant)>>,
    connections: AtomicU32,
}

impl FalseAlarms {
    /// Notes how many connections the node has.
    pub fn note_crowd(&self, connections: u32) {
        self.connections.store(connections, Relaxed);
    }

    pub fn note(&self, silence: Duration) {
        let mut last = self.last.lock();
        let left = |(longest, at): (Duration, Instant)| {
            longest.mul_f32((1.0 - at.elapsed().div_duration_f32(self.kept_for())).max(0.0))
        };
        let longest = silence.min(self.in_crowd(WARIEST)).max(last.map_or(Duration::ZERO, left));
        *last = Some((longest, Instant::now()));
    }

    /// A wait that another like them would not outlast, up to `most` where there is no crowd.
    pub fn wait(&self, most: Duration) -> Duration {
        let last = self.last.lock().filter(|it| it.1.elapsed() < self.kept_for());
        last.map_or(Duration::ZERO, |(silence, _)| self.in_crowd(most).min(silence * 3 / 2))
    }

    fn kept_for(&self) -> Duration {
        self.in_crowd(KEPT_FOR).min(KEPT_IN_CROWD)
    }

    fn in_crowd(&self, span: Duration) -> Duration {
        span * self.connections.load(Relaxed).clamp(CROWD, MOST_CROWDS * CROWD) / CROWD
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

    /// How many of a client's 100 requests, 4 s apart, make it search, if each takes about `slow`.
    async fn searches(connections: u32, slow: Duration) -> usize {
        let (alarms, mut searches) = (FalseAlarms::default(), 0);
        alarms.note_crowd(connections);
        for percent in [100, 95, 90, 85].repeat(25) {
            let silence = slow * percent / 100;
            searches += usize::from(silence > alarms.wait(WARIEST));
            alarms.note(silence);
            advance(Duration::from_secs(4)).await;
        }
        advance(KEPT_IN_CROWD).await;
        assert_eq!(alarms.wait(WARIEST), Duration::ZERO);
        searches
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowds_client_searches_once_for_as_long_as_its_leader_is_slow() {
        assert_eq!(searches(1, Duration::from_millis(250)).await, 1);
        assert_eq!(searches(10_000, Duration::from_secs(2)).await, 1);
        assert_eq!(searches(CROWD, Duration::from_secs(2)).await, 100, "few may as well search");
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
