//! Has a busy follower ask for its read barriers as it acknowledges entries.
//!
//! A barrier at a time of its own wakes Raft's thread twice here and once on the leader. One that
//! leaves with an acknowledgement finds all of those awake. See journal/reads/read-heavy-loads.md.
//!
//! A barrier covers what was saved before it was asked for, so reads may join one only until it leaves.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use shardroot_replication::{Refusal, Reply};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::replica::Barrier;

/// The longest that a barrier waits for an acknowledgement. None waits while those come further apart.
const LONGEST_GAP: Duration = Duration::from_millis(4);

/// The readers' end.
#[derive(Clone, Default)]
pub struct Rides(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Whether a read has tried to join since the last acknowledgement.
    is_wanted: bool,
    /// Whether the driver will soon look at `next`.
    is_open: bool,
    next: Option<(Reply<()>, Barrier)>,
}

/// The driver's end. Dropping it fails the barrier that has yet to leave.
pub struct Departures {
    rides: Rides,
    /// When the last acknowledgement becomes too old.
    overdue: Instant,
    is_open: bool,
}

impl Rides {
    /// The next barrier, if one will leave soon.
    pub fn join(&self) -> Option<Barrier> {
        let mut state = self.0.lock();
        state.is_wanted = true;
        state.is_open.then(|| state.next.get_or_insert_with(new_barrier).1.clone())
    }
}

fn new_barrier() -> (Reply<()>, Barrier) {
    let (reply, answer) = reply();
    (reply, answer.map(|it| it.map_err(|refusal| refusal.to_string())).boxed().shared())
}

/// A reply for the replica, and what it will give.
pub fn reply<T: Send + 'static>() -> (Reply<T>, impl Future<Output = Result<T, Refusal>>) {
    let (sender, answer) = oneshot::channel();
    let closed = |_| Err(Refusal::Unavailable("the store was closed".into()));
    (
        Box::new(move |result| drop(sender.send(result))),
        answer.map(move |it| it.unwrap_or_else(closed)),
    )
}

impl Departures {
    pub fn new(rides: Rides) -> Self {
        Self { rides, overdue: Instant::now(), is_open: false }
    }

    /// The barrier to ask for now, at the end of a turn.
    pub fn take(&mut self, has_acknowledged: bool, now: Instant) -> Option<Reply<()>> {
        let is_in_time = now < self.overdue;
        if has_acknowledged {
            self.overdue = now + LONGEST_GAP;
        } else if is_in_time || !self.is_open {
            return None;
        }
        let mut state = self.rides.0.lock();
        self.is_open = std::mem::take(&mut state.is_wanted) && is_in_time;
        state.is_open = self.is_open;
        Some(state.next.take()?.0)
    }

    /// There must be a turn by then.
    pub fn deadline(&self) -> Option<Instant> {
        self.is_open.then_some(self.overdue)
    }
}

impl Drop for Departures {
    fn drop(&mut self) {
        *self.rides.0.lock() = State::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both ends, after reads and two acknowledgements in a row at the time that it gives.
    fn opened() -> (Rides, Departures, Instant) {
        let rides = Rides::default();
        let (mut departures, now) = (Departures::new(rides.clone()), Instant::now());
        for _ in 0..2 {
            assert!(rides.join().is_none() && departures.take(true, now).is_none());
        }
        (rides, departures, now)
    }

    #[test]
    fn a_read_joins_a_barrier_only_until_that_leaves() {
        let (rides, mut departures, now) = opened();
        let early = [rides.join(), rides.join()];
        assert!(departures.take(false, now).is_none());
        let ask = departures.take(true, now).unwrap();
        let late = rides.join().unwrap();
        ask(Ok(()));
        assert_eq!(early.map(|it| it.unwrap().now_or_never()), [Some(Ok(())), Some(Ok(()))]);
        assert_eq!(late.clone().now_or_never(), None);
        drop(departures);
        assert!(late.now_or_never().unwrap().is_err() && rides.join().is_none());
    }

    #[test]
    fn no_read_waits_long_once_acknowledgements_stop() {
        for has_acknowledged in [false, true] {
            let (rides, mut departures, now) = opened();
            assert!(rides.join().is_some());
            assert_eq!(departures.deadline(), Some(now + LONGEST_GAP));
            assert!(departures.take(has_acknowledged, now + LONGEST_GAP).is_some());
            assert!(rides.join().is_none() && departures.deadline().is_none());
        }
    }
}
