//! A bound on the commits that the node has taken and not yet answered.

use std::sync::Arc;

use shardroot_store::{Commit, limits};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The room is an eighth of the memory budget, within these. With the most, the largest commit fits
/// with as much again beside it. A commit that does not fit has the queue to itself.
const LEAST_ROOM: usize = 8 << 20;
const MOST_ROOM: usize = 2 * limits::COMMIT_BYTES;
/// What a commit costs besides its parts. It keeps the count within the store's own queue, which
/// would refuse where a stream should push back.
const COMMIT_COST: usize = 1 << 10;
/// Roughly what an operation or a condition holds besides its key and value.
const PART_COST: usize = 200;

/// Callers get room in the order that they asked, so a large commit cannot starve.
pub(crate) struct Queue {
    free: Arc<Semaphore>,
    room: usize,
}

impl Queue {
    pub fn new(memory: u64) -> Self {
        let room = (memory as usize / 8).clamp(LEAST_ROOM, MOST_ROOM);
        Self { free: Arc::new(Semaphore::new(room)), room }
    }

    pub fn cost(commit: &Commit) -> usize {
        commit.bytes() + COMMIT_COST + PART_COST * (commit.ops.len() + commit.conditions.len())
    }

    /// Waits for room, which is given back when the permit is dropped.
    pub async fn reserve(&self, cost: usize) -> OwnedSemaphorePermit {
        let permit = self.free.clone().acquire_many_owned(cost.min(self.room) as u32).await;
        permit.expect("the queue is never closed")
    }

    /// Waits until every commit taken so far has been answered.
    pub async fn drained(&self) {
        drop(self.reserve(self.room).await);
    }

    /// The share of the room that is in use.
    pub fn fullness(&self) -> f64 {
        1.0 - self.free.available_permits() as f64 / self.room as f64
    }
}
