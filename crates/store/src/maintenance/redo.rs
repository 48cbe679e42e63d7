//! Does again, as a store opens, the flushes that its crash has undone.
//!
//! A crash brings back every log that was flushed since the last checkpoint, which may be twice the
//! budget. A read loads its shard's log and waits for no flush, so they must fit before the first.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;

use super::Maintenance;
use super::planner::room_for;
use super::policy::Budget;
use crate::catalog::Catalog;
use crate::env::Pool;
use crate::governor::{Backlog, Behind};
use crate::retention::RULES_SHARD;
use crate::space::{Booking, NoRoom, Room, SpaceGuard};
use crate::{Error, ShardId};

/// The most flushes at once.
const WIDTH: usize = 8;

type Book = fn(&SpaceGuard, Room) -> Result<Booking, NoRoom>;

impl Maintenance {
    /// Flushes the largest logs of the `durable` catalog until the rest fit, as far as the disk
    /// allows. It must come before the planner's first run, which finds the tables as it does any.
    pub fn redo_flushes(self: &Arc<Self>, durable: &Catalog) {
        let (shared, budget) = (&self.shared, Budget(self.shared.options.memory));
        let weight = |shard| shared.tree(shard).status(&shared.forest).weight;
        let mut logs = Vec::from_iter(durable.written().map(|(shard, _)| (weight(shard), shard)));
        let mut total: u64 = logs.iter().map(|&(weight, _)| weight).sum();
        if total <= budget.cold_logs() {
            return;
        }
        logs.sort_unstable_by_key(|&log| Reverse(log));
        shared.governor.report(Backlog::Logs, Behind { lag: 1.0, pressure: 0.0 });
        let saved = shared.ledger.lock().catalog.position().head.seq;
        // A checkpoint on a low disk calls for the planner, which must wait.
        self.is_poked.store(true, Ordering::SeqCst);
        let mut is_tight = false;
        let mut logs = logs.into_iter().filter(|&(weight, _)| weight > 0).peekable();
        while total > budget.cold_logs() && logs.peek().is_some() {
            let (mut shards, mut bytes) = (Vec::new(), 0);
            while let Some((weight, shard)) = logs.next_if(|(weight, _)| {
                bytes == 0 || bytes + weight <= budget.redone_logs().min(total - budget.cold_logs())
            }) {
                // A file with a batch that is not saved must stay, but those before it can go.
                if durable.shard(shard).last_seq() <= saved {
                    shared.close_log(shard);
                }
                shards.push(shard);
                bytes += weight;
            }
            is_tight = is_tight || !self.flush_all(shards.clone());
            if is_tight && !shards.iter().all(|&shard| self.flush_on_a_full_disk(shard)) {
                break;
            }
            total = total - bytes + shards.into_iter().map(weight).sum::<u64>();
        }
        self.is_poked.store(false, Ordering::SeqCst);
    }

    /// Says whether the disk took it. A checkpoint frees the logs that were flushed before, the
    /// commit log, and the tables that the crash has left unnamed.
    fn flush_on_a_full_disk(&self, shard: ShardId) -> bool {
        let flush = || {
            self.shared.space.look();
            self.flush_closed(shard, SpaceGuard::book_up_to)
        };
        flush() || {
            self.checkpoint();
            flush()
        }
    }

    /// Even one that fails is followed by a reclaim.
    fn checkpoint(&self) {
        let (env, (sender, receiver)) = (&self.shared.env, oneshot::channel());
        // A simulation opens replicas inside its jobs, where nothing may wait.
        if env.scheduler.is_simulated() && self.shared.is_replica() {
            return;
        }
        self.checkpointer.request(Box::new(|result| drop(sender.send(result))));
        env.wait(receiver);
    }

    /// Has the shards flushed whose logs could not be read. Until then no checkpoint can write their
    /// carried parts again, but a flush has those from memory or from the commit log.
    pub fn flush_unreadable(self: &Arc<Self>, damaged: &[Error]) {
        for error in damaged.iter().filter(|error| error.is_unreadable()) {
            if let Error::Damaged { shard: Some(shard), .. } = error {
                self.planner.lock().flushes.request(*shard);
                self.poke();
            }
        }
    }

    /// Has the rules' shard flushed if its log has commits of an earlier format, whose records
    /// hold no second copy of the rules.
    pub fn flush_uncopied_rules(self: &Arc<Self>, durable: &Catalog) {
        if durable.overview.rules.onto(durable.shard(RULES_SHARD)).is_none() {
            self.planner.lock().flushes.request(RULES_SHARD);
            self.poke();
        }
    }

    /// Says whether the disk took them all.
    fn flush_all(self: &Arc<Self>, shards: Vec<ShardId>) -> bool {
        let (env, this, (sender, receiver)) = (&self.shared.env, self.clone(), oneshot::channel());
        // A simulation opens stores inside its jobs, where nothing may wait.
        let width =
            if env.scheduler.is_simulated() { 1 } else { WIDTH.min(self.shared.sync_width) };
        let (count, work) =
            (shards.len(), move |at: usize| this.flush_closed(shards[at], SpaceGuard::book));
        env.fan_out(Pool::Wait, width, count, work, |took| drop(sender.send(took)));
        env.wait(receiver).is_some_and(|took| took.into_iter().all(|it| it))
    }

    /// Says whether the disk took it. Damage stops only its own shard.
    fn flush_closed(&self, shard: ShardId, book: Book) -> bool {
        let (shared, tree) = (&self.shared, self.shared.tree(shard));
        let Some(seq) = shared.flushable(shard).filter(|&seq| seq > tree.tables().1) else {
            return true;
        };
        let table_bytes = Budget(shared.options.memory).table(0, shared.space.level());
        let need = room_for(tree.status(&shared.forest).weight, table_bytes);
        let Ok(mut booking) = book(&shared.space, need) else { return false };
        let flushed =
            self.write_tables(shard, false, Backlog::Logs, Some(&mut booking), |output| {
                tree.flush(&shared.forest, seq, output)
            });
        match flushed {
            Ok(run) => {
                self.install(&mut self.planner.lock(), shard, run.onto(&tree.tables().0), seq)
            }
            Err(Error::Damaged { .. }) => {}
            Err(_) => return false,
        }
        true
    }
}
