//! A bound on the commits that the node has taken and not yet answered.

use std::sync::Arc;

use shardroot_store::{Commit, limits};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The largest commit fits, with as much again for the small ones beside it.
const ROOM: usize = 2 * limits::COMMIT_BYTES;
/// What a commit costs besides its parts. It keeps the count within the store's own queue, which
/// would refuse where a stream should push back.
const COMMIT_COST: usize = 1 << 10;
/// Roughly what an operation or a condition holds besides its key and value.
const PART_COST: usize = 200;

/// Callers get room in the order that they asked, so a large commit cannot starve.
pub(crate) struct Queue(Arc<Semaphore>);

impl Queue {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(ROOM)))
    }

    pub fn cost(commit: &Commit) -> usize {
        commit.bytes() + COMMIT_COST + PART_COST * (commit.ops.len() + commit.conditions.len())
    }

    /// Waits for room, which is given back when the permit is dropped.
    pub async fn reserve(&self, cost: usize) -> OwnedSemaphorePermit {
        let permit = self.0.clone().acquire_many_owned(cost.min(ROOM) as u32).await;
        permit.expect("the queue is never closed")
    }

    /// Waits until every commit taken so far has been answered.
    pub async fn drained(&self) {
        drop(self.reserve(ROOM).await);
    }

    /// The share of the room that is in use.
    pub fn fullness(&self) -> f64 {
        1.0 - self.0.available_permits() as f64 / ROOM as f64
    }
}
