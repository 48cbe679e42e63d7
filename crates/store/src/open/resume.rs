//! Brings a store's memory to where its repaired directory leaves off.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::catalog::Catalog;
use crate::core::Core;
use crate::disk::Files;
use crate::format::batch::Batch;
use crate::format::record::Record;
use crate::layout::Copies;
use crate::ledger::Ledger;
use crate::log::{ShardLogs, ShardTail, batch_of};
use crate::pipeline::Flight;
use crate::tree::Tree;
use crate::{Result, Seq};

/// The end of the commit log, parted into what is saved and what is only durable.
pub(super) struct Tail {
    /// The state at the last saved record, and where its carried copies are.
    pub saved: Catalog,
    copies: Copies,
    /// Only a replica has any. A leader may yet replace them.
    unsaved: Vec<(Batch, Record)>,
}

impl Tail {
    /// Takes the records after `returned`, and enters those up to `saved_index` in the ledger.
    pub fn replay(
        files: &Files,
        returned: Catalog,
        copies: Copies,
        records: VecDeque<(Record, Bytes)>,
        saved_index: u64,
        ledger: &mut Ledger,
    ) -> Result<Self> {
        let mut tail = Self { saved: returned, copies, unsaved: Vec::new() };
        for (record, carried) in records {
            if record.header.index > saved_index {
                tail.unsaved.push((batch_of(files, &record, &carried)?, record));
                continue;
            }
            tail.saved.apply(&record);
            tail.copies.add(&record);
            ledger.save(record);
        }
        ledger.absorb();
        Ok(tail)
    }

    /// The state at the last record.
    pub fn durable(&self) -> Catalog {
        let mut durable = self.saved.clone();
        self.unsaved.iter().for_each(|(_, record)| durable.apply(record));
        durable
    }

    /// The unsaved batches, as the pipeline holds them.
    pub fn flights(&self) -> Vec<Flight> {
        self.unsaved.iter().map(|(_, record)| Flight::recovered(record.clone())).collect()
    }

    /// Gives each written shard its tree. None reads anything until it is first used.
    pub fn plant_trees(&self, core: &Core) {
        let mut relocations = Vec::new();
        for (shard, state) in self.saved.written() {
            let cold_log = self.copies.extents(shard, state);
            let tree = Tree::new(shard, state.tables.clone(), state.flushed_seq, cold_log);
            core.trees[shard as usize].get_or_init(|| Box::new(tree));
            if !self.copies.of(shard).is_empty() {
                relocations.push((shard, Copies::default().extents(shard, state)));
            }
        }
        *core.checkpointer.relocations.lock() =
            (!relocations.is_empty()).then(|| (self.saved.position().index, relocations));
        for (batch, _) in &self.unsaved {
            for part in &batch.parts {
                core.tree(part.shard).append(&core.forest, batch.entries(part));
            }
        }
    }
}

/// Tells each shard's log where its next part goes.
pub(super) fn resume_logs(logs: &ShardLogs, durable: &Catalog, checkpointed: &Catalog, seq: Seq) {
    for (shard, state) in durable.written() {
        let tail = state.logs.last().map(|log| ShardTail {
            first_seq: log.first_seq,
            len: log.len,
            named: checkpointed.shard(shard).log(log.first_seq).is_some(),
        });
        let closed_through = state.logs.iter().rev().nth(1).map_or(0, |log| log.last_seq);
        logs.reset(shard, state.root, tail, closed_through, seq);
    }
}
