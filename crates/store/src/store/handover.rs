//! What a range's move needs of a store: its history, its size, its clients and its numbers.

use std::ops::Range;

use futures_channel::oneshot;
use shardroot_types::numbers::PrefixId;

use crate::catalog::Handover;
use crate::commit::Number;
use crate::pipeline::Callback;
use crate::space::Purpose;
use crate::store::outcome;
use crate::tree::{Lookup, Reach};
use crate::{Commit, Outcome, Seq, ShardId, Store};

impl Store {
    /// Keeps the history `after` a commit for ten seconds, or until the next call for that `copy`.
    /// It keeps a tenth of the disk at most, and far less of one that is low.
    pub fn keep_for_mover(&self, copy: u32, after: Seq) {
        self.core.reclaimer.keep_for_mover(copy, after);
    }

    /// The size of the logs and tables of `shards`.
    pub fn bytes_in(&self, shards: Range<ShardId>) -> u64 {
        let catalog = self.core.ledger.lock().catalog.clone();
        let states = catalog.written().filter(|(shard, _)| shards.contains(shard)).map(|it| it.1);
        states.map(|it| it.tables.bytes() + it.logs.iter().map(|log| log.len).sum::<u64>()).sum()
    }

    /// The key at about every `step`th byte of those, whether or not it has been deleted since.
    pub fn sample_keys(&self, shards: Range<ShardId>, step: u64) -> crate::Result<Vec<Vec<u8>>> {
        let mut sample = crate::tree::Sample::every(step);
        for shard in shards.start..shards.end.min(self.shards()) {
            sample.add(self.core.tree(shard), &self.core.forest)?;
        }
        Ok(sample.keys)
    }

    /// The first `limit` of `ids` that have had a number above `seq` in `shard`, each with its highest.
    /// The store must have saved `seq`. It may wait for the disk.
    pub fn numbers(
        &self,
        shard: ShardId,
        ids: Range<PrefixId>,
        seq: Seq,
        limit: usize,
    ) -> crate::Result<Vec<(PrefixId, Number)>> {
        let found = self.core.tree(shard).numbers(&self.core.forest, ids, seq, limit);
        found.inspect_err(|error| self.core.shared.report(error))
    }

    /// Whether a prefix of `shard` may have had a number above the `seq`. It may wait for the disk.
    pub fn has_numbers_ahead(&self, shard: ShardId) -> crate::Result<bool> {
        let (tree, next) = (self.core.tree(shard), self.head().seq + 1);
        Ok(tree.may_reach(&self.core.forest, next, Reach::Disk)? != Lookup::Found(false))
    }

    /// See [`Numbers::nameless_count`](crate::tree::Numbers::nameless_count).
    pub fn nameless_count(&self, shard: ShardId) -> Seq {
        self.core.tree(shard).tables().0.numbers.nameless_count()
    }

    /// How long it keeps history. If only its size is limited, this is the default.
    pub fn history_age(&self) -> std::time::Duration {
        let own = self.core.shared.options.history_age();
        own.or(crate::Options::default().history_age()).unwrap_or_default()
    }

    /// The bytes that this copy's disk has left for commits that add data.
    pub fn room_for_puts(&self) -> u64 {
        self.core.space.headroom(0).room(Purpose::Put).bytes
    }

    /// What it remembers of the clients of copy `from`, for copy `to` in the same or another store,
    /// and the saved `seq` that this holds at. Give 0 as `after`, or the `seq` of an earlier call
    /// whose pieces were all saved there, to get only what has changed since. See [`Scope`](crate::Scope).
    pub fn hand_over(&self, from: u32, to: u32, after: Seq) -> (Seq, Vec<Handover>) {
        let ledger = self.core.shared.ledger.lock();
        let (seq, clients) = (ledger.saved().head.seq, ledger.saved_clients());
        let verdicts = ledger.verdicts_of(from, after);
        drop(ledger);
        let mut pieces = clients.hand_over(from, to, after..seq);
        Handover::add_unsaved(&mut pieces, to, verdicts, seq);
        (seq, pieces)
    }

    /// As [`commit_own`](Self::commit_own), and saves `piece` with the commit, which must
    /// [put a key at](Commit::put_at) the `seq` that came with the piece. Save the pieces in order, and
    /// the last no later than the copy's deed. Retries get those receipts once this root or a later
    /// one has been returned.
    pub fn take_over(
        &self,
        mut commit: Commit,
        mut piece: Handover,
    ) -> impl Future<Output = Outcome> + use<> {
        self.core
            .shared
            .ledger
            .lock()
            .adopt_verdicts(piece.copy(), std::mem::take(&mut piece.unsaved));
        let (pipeline, (sender, receiver)) = (&self.core.pipeline, oneshot::channel());
        let callback = Callback::Call(Box::new(|outcome, _| {
            drop(sender.send(outcome));
            false
        }));
        pipeline.admit(pipeline.prepare(&mut commit, None, callback).map(|it| it.carrying(piece)));
        outcome(receiver)
    }
}
