//! Has the shards that an earlier release flushed [learn their numbers](crate::tree::Tree::learn_numbers).
//!
//! A shard's first flush would do it too. But a quiet shard has none, and its groups could not move.

use std::sync::Arc;

use super::Maintenance;
use crate::catalog::Catalog;
use crate::env::Pool;
use crate::governor::{Backlog, Backoff};
use crate::shared::Part;
use crate::{Error, ShardId};

impl Maintenance {
    pub fn learn_numbers(self: &Arc<Self>, durable: &Catalog) {
        let unlearned = durable.written().filter(|(_, state)| state.tables.numbers.is_unlearned());
        let shards = Vec::from_iter(unlearned.map(|(shard, _)| shard));
        if !shards.is_empty() {
            self.spawn(Pool::Background, |this| {
                this.learn_next(shards, Vec::new(), <_>::default())
            });
        }
    }

    /// One shard is one job, so that flushes get their turns. Those that are `put_off` come again after a wait.
    fn learn_next(
        self: &Arc<Self>,
        mut shards: Vec<ShardId>,
        mut put_off: Vec<ShardId>,
        mut backoff: Backoff,
    ) {
        if let Some(shard) = shards.pop() {
            put_off.extend((!self.learn(shard)).then_some(shard));
            self.spawn(Pool::Background, move |this| this.learn_next(shards, put_off, backoff));
        } else if !put_off.is_empty() {
            self.spawn_after(backoff.next(false), Pool::Background, move |this| {
                this.learn_next(put_off, shards, backoff);
            });
        }
    }

    /// False if it is worth another try.
    fn learn(&self, shard: ShardId) -> bool {
        let (tree, forest) = (self.shared.tree(shard), &self.shared.forest);
        if !tree.tables().0.numbers.is_unlearned() {
            return true;
        }
        let learn = |output: &crate::tree::Output<'_>| tree.learn_numbers(forest, output);
        let learned = match self.write_tables(shard, false, Backlog::Merges, None, learn) {
            Ok(learned) => learned,
            // A repair opens the store again.
            Err(error) => return matches!(error, Error::Damaged { .. }),
        };
        let mut planner = self.planner.lock();
        let (tables, flushed) = tree.tables();
        // A flush would put back the numbers that it began with.
        if let Some(tables) = learned.onto(&tables).filter(|_| !planner.flushes.is_chosen(shard)) {
            self.install(&mut planner, shard, tables, flushed);
            return true;
        }
        drop(planner);
        learned.discard(forest, shard);
        false
    }
}
