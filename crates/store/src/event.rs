//! What a replica's store tells replication.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::ShardId;
use crate::format::batch::Batch;

/// What a replica's store reports. The listener may be called under the store's locks, so it must
/// only queue the event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// While leading: a new entry, not yet durable here. None comes after
    /// [`follow`](crate::ReplicaLog::follow).
    Proposed(LogEntry),
    /// The log is durable up to this entry.
    Durable {
        /// Its index.
        index: u64,
        /// Its term.
        term: u64,
    },
    /// Entries up to `index` are saved and readable.
    Saved {
        /// The last of them.
        index: u64,
    },
    /// Answers wait for proof that this replica still leads. Pass it to
    /// [`confirm`](crate::ReplicaLog::confirm).
    Confirm(u64),
    /// The disk failed, or a leader's entry was wrong. The store must be closed and opened again.
    Failed(String),
    /// The disk is too full for commits that add data, or fails the work that they leave.
    Full,
    /// Saved bytes are wrong: a shard's, or else the manifest's or the commit log's.
    Damaged(Option<ShardId>),
    /// All the shards, or else shared files, of which the disk will not give saved bytes now. Each
    /// comes with whether that has lasted, and so is damage until it passes.
    Unreadable(BTreeMap<Option<ShardId>, bool>),
}

/// One entry of the replicated log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogEntry {
    /// Its index, from 1.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// Replication's own data. The latest note outlives its record, in the manifest.
    pub note: Option<Bytes>,
    /// The encoded batch; empty if the entry has no commits, lists no client and orders no compaction.
    pub batch: Bytes,
}

impl LogEntry {
    pub(crate) fn of(index: u64, term: u64, note: Option<Bytes>, batch: &Batch) -> Self {
        let summary = &batch.summary;
        let is_empty =
            summary.commits == 0 && summary.clients.is_empty() && summary.compacts().is_none();
        Self { index, term, note, batch: if is_empty { Bytes::new() } else { batch.encode() } }
    }

    pub(crate) fn size(&self) -> usize {
        size_of::<Self>() + self.batch.len()
    }
}
