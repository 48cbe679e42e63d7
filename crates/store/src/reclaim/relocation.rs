//! After a crash, trees read their logs from the copies in the commit log, since the shards' own
//! files may lack them. As checkpoints mend those files, the trees move back, and the segments can go.

use std::sync::Arc;

use crate::catalog::LogFile;
use crate::format::record::Position;
use crate::layout::Copies;
use crate::shared::Shared;
use crate::tree::ColdLog;
use crate::{Root, ShardId};

/// The trees that may still read copies.
#[derive(Default)]
pub(crate) struct Relocations {
    copies: Arc<Copies>,
    /// No copy is in a record after this one.
    last_index: u64,
    /// Each shard's logs as the store was opened with them, and its root before them.
    shards: Vec<(ShardId, Root, Vec<LogFile>)>,
}

impl Relocations {
    pub fn new(copies: Arc<Copies>, last_index: u64) -> Self {
        Self { copies, last_index, shards: Vec::new() }
    }

    /// Where a tree finds its `logs` for now.
    pub fn place(&mut self, shard: ShardId, start: Root, logs: Vec<LogFile>) -> Option<ColdLog> {
        if self.copies.of(shard).next().is_some() {
            self.shards.push((shard, start, logs.clone()));
        }
        let ends = logs.iter().map(|log| (log.extent(shard), log.root)).collect();
        let copies = self.copies.clone();
        ColdLog::new(start, ends, move || copies.extents(shard, &logs))
    }

    /// Moves the trees off every segment before the one that `synced` ends in.
    pub(super) fn advance(&mut self, shared: &Shared, synced: &Position) {
        let is_done = synced.index >= self.last_index;
        let Some(rest) = self.copies.without(if is_done { u64::MAX } else { synced.end.segment })
        else {
            return;
        };
        self.copies = Arc::new(rest);
        for (shard, start, logs) in std::mem::take(&mut self.shards) {
            shared.tree(shard).relocate(self.place(shard, start, logs));
        }
    }
}
