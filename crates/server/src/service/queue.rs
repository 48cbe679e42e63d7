//! The commits that the node has taken and not yet answered. They are charged to the store's memory
//! account, where callers get room in the order that they asked, so a large commit cannot starve.

use shardroot_store::Use;

use super::Service;

/// What a commit costs besides its parts. It keeps the count within the store's own queue, which
/// would refuse where a stream should push back.
const COMMIT_COST: usize = 1 << 10;
/// Roughly what an operation or a condition holds besides its key and value.
const PART_COST: usize = 200;

/// The room that `commits` take. `parts` counts their conditions and operations.
pub(super) fn cost(bytes: usize, commits: usize, parts: usize) -> u64 {
    (bytes + COMMIT_COST * commits + PART_COST * parts) as u64
}

impl Service {
    /// Waits until every commit taken so far has been answered. A store that closed has done that.
    pub async fn drained(&self) {
        if let Some(store) = self.replica.store() {
            drop(store.memory().charge(Use::Commits, store.memory().limit(Use::Commits)).await);
        }
    }

    /// The share of the queue's room that is in use, or 1 while any commit waits for its turn.
    pub fn queue_ratio(&self) -> f64 {
        if self.shares.pushes_back() {
            return 1.0;
        }
        self.replica.store().map_or(0.0, |store| {
            let (held, limit) =
                (store.memory().held(Use::Commits), store.memory().limit(Use::Commits));
            (held as f64 / limit as f64).min(1.0)
        })
    }
}
