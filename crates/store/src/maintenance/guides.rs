//! Keeps the [guides](crate::tree::Guides) of a very large store's tables in memory.
//!
//! A copy may be given the lead, or another's reads, at any moment. So it fetches them all once it
//! takes commits, and those of each new table as that is made.

use std::sync::Arc;

use super::Maintenance;
use crate::ShardId;
use crate::env::Pool;
use crate::governor::Backlog;
use crate::shared::Part;

/// The tables whose requests reach the disk together.
const TOGETHER: usize = 16;

impl Maintenance {
    /// Fetches what `shards` lack, from the last on, in a job for each.
    pub(super) fn fetch_all_guides(self: &Arc<Self>, mut shards: Vec<ShardId>) {
        if shards.is_empty() || !self.shared.forest.is_outgrown() {
            return;
        }
        self.spawn(Pool::Background, move |this| {
            shards.pop().into_iter().for_each(|shard| this.fetch_guides(shard));
            this.fetch_all_guides(shards);
        });
    }

    pub(super) fn fetch_guides(&self, shard: ShardId) {
        let mut missing = self.shared.tree(shard).missing_guides(&self.shared.forest);
        let pacer = self.shared.pacer(Backlog::Merges);
        while !missing.is_empty() && !self.shared.is_closing() {
            let fetches = missing.drain(..missing.len().min(TOGETHER)).map(|guides| {
                let shared = self.shared.clone();
                move || shared.tree(shard).fetch_guides(&shared.forest, &guides)
            });
            self.shared.files.run_on_ring(fetches, drop);
            pacer.rest();
        }
    }
}
