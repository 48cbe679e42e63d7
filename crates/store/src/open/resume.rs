//! Brings a store's memory to where its repaired directory leaves off.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::catalog::{Catalog, LogFile};
use crate::disk::Files;
use crate::format::batch::Batch;
use crate::format::manifest::Manifest;
use crate::format::record::Record;
use crate::layout::{Copies, Layout};
use crate::log::{ShardLogs, ShardTail, batch_of};
use crate::pipeline::Flight;
use crate::reclaim::Relocations;
use crate::shared::{Published, Shared};
use crate::tree::Tree;
use crate::{Error, Result, ShardId};

/// The end of the commit log, parted into what is saved and what is only durable.
pub(super) struct Tail {
    /// The state at the last saved record, and where its carried copies are.
    pub saved: Catalog,
    copies: Arc<Copies>,
    /// Only a replica has any. A leader may yet replace them.
    unsaved: Vec<(Batch, Record)>,
    /// The state at the last record.
    pub durable: Catalog,
}

impl Tail {
    /// Has `layout` absorb all the saved records that it has read, and takes its copies.
    pub fn replay(files: &Files, layout: &mut Layout, replicated: bool) -> Result<Self> {
        // A lone store has saved all that is durable. A replica waits for a leader's word on the rest.
        let saved_index = if replicated { layout.vouched() } else { u64::MAX };
        layout.absorb(saved_index, 0);
        let (saved, copies) = (layout.catalog.clone(), std::mem::take(&mut layout.copies));
        let mut unsaved = Vec::new();
        for (record, carried) in &layout.unreturned {
            unsaved.push((batch_of(files, record, carried)?, record.clone()));
        }
        let mut durable = saved.clone();
        unsaved.iter().for_each(|(_, record)| durable.apply(record));
        Ok(Self { saved, copies: Arc::new(copies), unsaved, durable })
    }

    /// The unsaved batches, as the pipeline holds them.
    pub fn flights(&self) -> Vec<Flight> {
        self.unsaved.iter().map(|(_, record)| Flight::recovered(record.clone())).collect()
    }

    /// Gives each written shard its tree. None reads anything until it is first used.
    pub fn plant_trees(&self, shared: &Shared) -> Relocations {
        let Published { manifest, catalog, .. } = &*shared.published();
        let mut relocations = Relocations::new(self.copies.clone(), self.saved.position().index);
        for (shard, state) in self.saved.written() {
            let cold_log = relocations.place(shard, state.flushed_root, state.logs.clone());
            let cold_log =
                cold_log.map(|it| it.vouched_by(manifest.voucher(shard, catalog.shard(shard))));
            let tree = Tree::new(shard, state.tables.clone(), state.flushed_seq, cold_log);
            shared.trees[shard as usize].get_or_init(|| Box::new(tree));
        }
        for (batch, _) in &self.unsaved {
            shared.note_timers(batch);
            for part in &batch.parts {
                shared.tree(part.shard).append(&shared.forest, batch.entries(part));
            }
        }
        relocations
    }

    /// Where the last uncarried part of a durable `log` ends, if that is past what a checkpoint has
    /// synced. No copy stands in for such a part, so a shorter file is damaged.
    pub fn uncarried_end(&self, shard: ShardId, log: &LogFile) -> u64 {
        if log.carried_end < log.len {
            return log.len;
        }
        let saved = self.saved.shard(shard).log(log.first_seq).filter(|it| it.uncarried_index > 0);
        let extents = saved.map_or(Vec::new(), |saved| self.copies.extents(shard, &[*saved]));
        let last = extents.iter().rfind(|extent| extent.file == log.extent(shard).file);
        last.map_or(0, |extent| extent.offset + extent.len)
    }

    /// Tells each shard's log where its next part goes.
    pub fn resume_logs(
        &self,
        logs: &ShardLogs,
        manifest: &Manifest,
        checkpointed: &Catalog,
        damaged: &[Error],
    ) {
        let damaged: BTreeSet<_> = damaged
            .iter()
            .filter_map(|error| match error {
                Error::Damaged { file, .. } => Some(file),
                _ => None,
            })
            .collect();
        for (shard, state) in self.durable.written() {
            // A log that is short, or that the open could not cut, takes no more. It may yet be
            // put back from a copy, which must not cost the commits that came since.
            let is_usable = |log: &&LogFile| {
                damaged.is_empty() || !damaged.contains(&log.extent(shard).file.path())
            };
            let tail = state.logs.last().filter(is_usable).map(|log| {
                let synced = manifest.synced_len(checkpointed, (shard, log.first_seq));
                let (named, synced) = (synced > 0, synced.max(self.uncarried_end(shard, log)));
                ShardTail { first_seq: log.first_seq, len: log.len, named, synced }
            });
            let last_closed = state.logs.iter().rev().nth(usize::from(tail.is_some()));
            let closed_through = last_closed.map_or(0, |log| log.last_seq);
            // The shard's own last batch, so that only a shard with an unsaved one waits to flush.
            logs.reset(shard, tail, closed_through, state.last_seq());
        }
    }
}
