//! Keeps the commits that wait in one queue from taking the room of all others.
//!
//! A queue grows only while it holds less than is left. So one that is stuck takes at most half of the
//! room, and however many are stuck, as much is left as the largest holds.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;

use super::room::{Full, Held};

/// What each queue holds. None is kept empty.
pub struct Shares<Q>(Arc<Mutex<HashMap<Q, usize>>>);

/// A commit's part of its queue's share, until it is dropped.
pub struct Share<Q: Eq + Hash> {
    shares: Shares<Q>,
    queue: Q,
    bytes: usize,
}

impl<Q: Copy + Eq + Hash> Shares<Q> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Counts `held` toward `queue`. An empty queue takes any commit.
    pub fn join(&self, queue: Q, held: &Held) -> Result<Share<Q>, Full> {
        let (mut all, bytes) = (self.0.lock(), held.bytes().max(1));
        let own = all.entry(queue).or_default();
        if *own > held.left() {
            return Err(Full::ForNow);
        }
        *own += bytes;
        Ok(Share { shares: Self(self.0.clone()), queue, bytes })
    }
}

impl<Q: Eq + Hash> Drop for Share<Q> {
    fn drop(&mut self) {
        let mut all = self.shares.0.lock();
        let own = all.get_mut(&self.queue).expect("it has joined");
        *own -= self.bytes;
        if *own == 0 {
            all.remove(&self.queue);
        }
    }
}

#[test]
fn stuck_queues_leave_room_for_another_and_give_all_back() {
    for bytes in [1 << 10, 1 << 20] {
        let (room, shares) = (super::room::Room::new(128 << 20), Shares::new());
        let join = |queue| {
            let held = room.take(bytes).ok()?;
            Some((shares.join(queue, &held).ok()?, held))
        };
        let first = Vec::from_iter(std::iter::from_fn(|| join(0)));
        assert!((40 << 20..=65 << 20).contains(&room.used()), "{}", room.used());
        let others = Vec::from_iter((0..200_000).filter_map(|n| join(1 + n % 8)));
        assert!(join(9).is_some());
        drop((first, others));
        assert!(shares.0.lock().is_empty());
    }
}
