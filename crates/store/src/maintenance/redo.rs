//! The flushes that a store makes or asks for as it opens.
//!
//! A crash brings back every log that was flushed since the last checkpoint, which may be twice the
//! budget, and all of one shard. Whatever needs a log reads it whole, so one that is too long is
//! flushed again before the store serves, a few files at a time. The others only have to take turns
//! in memory, and the background flushes them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use shardroot_tree::retention::RULES_SHARD;

use super::Maintenance;
use super::planner::room_for;
use super::policy::Budget;
use crate::catalog::Catalog;
use crate::env::Pool;
use crate::format::Dir;
use crate::governor::{Backlog, Behind};
use crate::{Error, Seq, ShardId};

/// The most flushes at once.
const WIDTH: usize = 8;

/// The first files of a shard's cold log.
#[derive(Clone, Copy)]
struct Piece {
    shard: ShardId,
    through: Seq,
    bytes: u64,
}

impl Maintenance {
    /// Flushes the logs of the `durable` catalog that are too long. The planner gets those that the
    /// disk does not take, and the largest others until the rest fit. Nothing may have read a tree.
    pub fn redo_flushes(self: &Arc<Self>, durable: &Catalog) {
        let (shared, budget) = (&self.shared, Budget(self.shared.options.memory));
        let mut shards = self.excess_logs(durable);
        if shards.is_empty() {
            return;
        }
        shards.retain(|&shard| shared.tree(shard).cold_bytes() > budget.one_log());
        // A file with a batch that is not saved must stay, but those before it can go.
        let saved = shared.ledger.lock().catalog.position().head.seq;
        let whole = shards.iter().filter(|&&shard| durable.shard(shard).last_seq() <= saved);
        whole.for_each(|&shard| shared.close_log(shard));
        shared.governor.report(Backlog::Logs, Behind { lag: 1.0, pressure: 0.0 });
        self.is_poked.store(true, Ordering::SeqCst);
        while !shards.is_empty() {
            let (mut pieces, mut bytes) = (Vec::new(), 0);
            while let Some(&shard) = shards.last() {
                let piece = self.first_piece(shard);
                bytes += piece.map_or(0, |piece| piece.bytes);
                if bytes > budget.redone_logs() && !pieces.is_empty() {
                    break;
                }
                pieces.extend(piece);
                shards.pop();
            }
            shards.extend(self.flush_pieces(pieces));
        }
        self.is_poked.store(false, Ordering::SeqCst);
        for shard in self.excess_logs(durable) {
            self.planner.lock().flushes.request(shard);
        }
        self.poke();
    }

    /// The shards whose logs must go, the largest last.
    fn excess_logs(&self, durable: &Catalog) -> Vec<ShardId> {
        let weight = |shard| self.shared.tree(shard).status(&self.shared.forest).weight;
        let mut logs = Vec::from_iter(durable.written().map(|(shard, _)| (weight(shard), shard)));
        logs.sort_unstable();
        let (budget, mut total) = (Budget(self.shared.options.memory), 0);
        logs.retain(|&(weight, _)| {
            total += weight;
            total > budget.cold_logs() || weight > budget.one_log()
        });
        logs.into_iter().map(|(_, shard)| shard).collect()
    }

    /// Its first closed file, and as many more as leave that a log of the usual length.
    fn first_piece(&self, shard: ShardId) -> Option<Piece> {
        let (end, most) =
            (self.shared.flushable(shard)?, Budget(self.shared.options.memory).one_log());
        let (ledger, mut piece) =
            (self.shared.ledger.lock(), Piece { shard, through: 0, bytes: 0 });
        for log in &ledger.catalog.shard(shard).logs {
            if log.last_seq > end || (piece.bytes > 0 && piece.bytes + log.len > most) {
                break;
            }
            (piece.through, piece.bytes) = (log.last_seq, piece.bytes + log.len);
        }
        (piece.bytes > 0).then_some(piece)
    }

    /// Gives the shards whose pieces became tables.
    fn flush_pieces(self: &Arc<Self>, pieces: Vec<Piece>) -> Vec<ShardId> {
        let (env, this, (sender, receiver)) = (&self.shared.env, self.clone(), oneshot::channel());
        // A simulation opens stores inside its jobs, where nothing may wait.
        let width =
            if env.scheduler.is_simulated() { 1 } else { WIDTH.min(self.shared.sync_width) };
        let (count, work) = (pieces.len(), move |at: usize| this.flush_piece(pieces[at]));
        env.fan_out(Pool::Wait, width, count, work, |flushed| drop(sender.send(flushed)));
        env.wait(receiver).into_iter().flatten().flatten().collect()
    }

    fn flush_piece(&self, Piece { shard, through, bytes }: Piece) -> Option<ShardId> {
        let (shared, tree) = (&self.shared, self.shared.tree(shard));
        let table_bytes = Budget(shared.options.memory).table(0, shared.space.level());
        let mut booking = shared.space.book(room_for(bytes, table_bytes)).ok()?;
        let flushed =
            self.write_tables(shard, false, Backlog::Logs, Some(&mut booking), |output| {
                tree.flush_cold(&shared.forest, through, output)
            });
        let tables = flushed.ok()?.onto(&tree.tables().0);
        self.install(&mut self.planner.lock(), shard, tables, through);
        Some(shard)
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

    /// Has the largest log flushed if the last run left its disk on trial, to see whether that works.
    pub fn flush_if_on_trial(self: &Arc<Self>, durable: &Catalog) {
        let bytes = |shard: &_| self.shared.tree(*shard).cold_bytes();
        if self.shared.files.is_on_trial(Dir::Top)
            && let Some(shard) = durable.written().map(|(shard, _)| shard).max_by_key(bytes)
        {
            self.planner.lock().flushes.request(shard);
            self.poke();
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
}
