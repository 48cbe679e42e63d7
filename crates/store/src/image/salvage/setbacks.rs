//! Finds the parts that neither a shard's log nor a record has any more.
//!
//! The whole store goes back to before such a part, unless the manifest covers it. Other shards'
//! tables may then hold later commits, so that shard alone goes back to before its first gap.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardroot_tree::retention::RULES_SHARD;

use super::{Salvage, Unreadable};
use crate::catalog::{Clients, LogFile, RuleChanges};
use crate::disk::Mode;
use crate::format::manifest::LogId;
use crate::format::{entry, sectors};
use crate::{Result, Root, Seq, ShardId};

/// Where each log's first lost entry starts.
pub(super) type Gaps = BTreeMap<LogId, u64>;

impl Salvage {
    pub(super) fn gaps_after_checkpoint(&self, unreadable: Unreadable) -> Result<Gaps> {
        let mut gaps = Gaps::new();
        for (shard, state) in self.kept.written() {
            for log in &state.logs {
                let covered =
                    self.checkpointed.shard(shard).log(log.first_seq).map_or(0, |it| it.len);
                let gap = self.before_gap(shard, log, unreadable)?.map(|it| it.len() as u64);
                gaps.extend(
                    gap.filter(|&gap| gap >= covered).map(|gap| ((shard, log.first_seq), gap)),
                );
            }
        }
        Ok(gaps)
    }

    /// Makes the catalog that is kept name only bytes that can be had.
    pub(super) fn set_shards_back(&mut self, unreadable: Unreadable) -> Result<()> {
        for (shard, state) in self.kept.clone().written() {
            let (mut root, mut seq) = (state.flushed_root, state.flushed_seq);
            for (at, log) in state.logs.iter().enumerate() {
                if let Some(start) = self.before_gap(shard, log, unreadable)? {
                    self.set_back(shard, at, (root, seq), &start);
                    break;
                }
                (root, seq) = (log.root, log.last_seq);
            }
        }
        if let Some(&earliest) = self.setbacks.values().min() {
            self.kept.overview.position.head.root = self.kept.hash_tree().root();
            forget_receipts(&mut self.kept.clients, earliest);
        }
        Ok(())
    }

    /// The entries of `log` before the first that neither its file nor a copy has, if there is one.
    /// Damage to what a checkpoint has synced is not the commit log's, and is left for `verify`.
    fn before_gap(
        &self,
        shard: ShardId,
        log: &LogFile,
        unreadable: Unreadable,
    ) -> Result<Option<Vec<u8>>> {
        let synced = self.manifest.synced_len(&self.checkpointed, (shard, log.first_seq));
        if log.carried_end <= synced {
            return Ok(None);
        }
        let (files, mut bytes) = (&self.destination.files, vec![0; log.len as usize]);
        let file = files.open(log.extent(shard).file, Mode::Read);
        unreadable.unless_damaged(file.and_then(|it| it.read_some(&mut bytes, 0)).map(Some))?;
        for copy in self.copies.of(shard).filter(|copy| copy.log == log.first_seq) {
            let part = sectors::read(files, copy.source)?;
            bytes[copy.offset as usize..][..part.len()].copy_from_slice(&part);
        }
        let gap = entry::check(&bytes, shard, 0).err().filter(|&at| at as u64 >= synced);
        Ok(gap.map(|at| bytes[..at].to_vec()))
    }

    /// Ends `shard` with the `start` of its log number `at`, which follows `root` and `seq`.
    fn set_back(&mut self, shard: ShardId, at: usize, (root, seq): (Root, Seq), start: &[u8]) {
        let (state, len) = (self.kept.shard_mut(shard), start.len() as u64);
        state.root = entry::advance(root, start);
        let log = &mut state.logs[at];
        (log.len, log.carried_end, log.root) = (len, log.carried_end.min(len), state.root);
        state.logs.truncate(at + usize::from(len > 0));
        self.setbacks.insert(shard, entry::entries(start).last().map_or(seq, |entry| entry.seq));
        if shard == RULES_SHARD {
            self.kept.overview.rules = RuleChanges::unknown_through(self.head().seq);
        }
    }
}

/// A retry of a commit after `seq` must not hear that it was saved. With no receipt, it is unknown.
fn forget_receipts(clients: &mut Clients, seq: Seq) {
    let mut pages = clients.pages().clone();
    let all = pages.iter_mut().flatten().flat_map(|page| Arc::make_mut(page).values_mut());
    for client in all.filter(|client| client.last_seq > seq).map(Arc::make_mut) {
        (client.floor, client.receipts) = (client.highest.saturating_add(1), <_>::default());
    }
    let traces = std::mem::take(&mut clients.traces);
    *clients = Clients::from_pages(pages);
    clients.traces = traces;
}
