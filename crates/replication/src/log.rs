//! The store's commit log, as the Raft library sees it.
//!
//! Nothing here waits for the disk. The unsaved and the latest entries are in memory, sharing bytes
//! with the store, and older ones are read by a job. Either kind is lent to Raft for the one call
//! that sends it.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};
use shardroot_store::format::batch::Batch;
use shardroot_store::{Bounds, Bytes, Charge, Head, LogEntry, ReplicaLog, Result, Use};

/// How much of the saved log stays in memory, for followers that are a little behind. A small
/// budget keeps less.
const RECENT_BYTES: usize = 16 << 20;

/// An entry's place. Of two logs, the one that ends at the greater is more complete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

pub(crate) struct Log {
    pub store: ReplicaLog,
    /// The entry before `recent`.
    base: Position,
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    /// For `recent`, as of the last [`trim`](Self::trim).
    charge: Charge,
    /// The weight of all entries that were taken in since the start.
    pub grown: usize,
    /// Where the store's history started at the last [`trim`](Self::trim). It moves in the
    /// background, and Raft must see it stand still.
    history_start: u64,
    /// The only entries that Raft may send.
    pub lent: Vec<Entry>,
}

/// Raft's form of an entry. The batch is its data, and the note is its context.
pub(crate) fn to_raft(entry: LogEntry) -> Entry {
    let LogEntry { index, term, note, batch } = entry;
    Entry { index, term, data: batch, context: note.unwrap_or_default(), ..Entry::default() }
}

pub(crate) fn to_store(entry: &Entry) -> LogEntry {
    let note = (!entry.context.is_empty()).then(|| entry.context.clone());
    LogEntry { index: entry.index, term: entry.term, note, batch: entry.data.clone() }
}

/// The memory that an entry takes.
pub(crate) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

impl Log {
    /// Reads the entries that are not known to be saved.
    pub fn open(store: ReplicaLog) -> Result<Self> {
        let bounds = store.bounds();
        let term = store.term(bounds.saved_index).expect("a log knows its last saved term");
        let unsaved = store.entries(bounds.saved_index + 1..bounds.last_index + 1, usize::MAX)?;
        let mut log = Self {
            charge: store.memory().force(Use::Peers, 0),
            store,
            base: Position { term, index: bounds.saved_index },
            recent: VecDeque::new(),
            recent_bytes: 0,
            grown: 0,
            history_start: bounds.first_index,
            lent: Vec::new(),
        };
        log.extend(&unsaved.into_iter().map(to_raft).collect::<Vec<_>>());
        Ok(log)
    }

    /// The last note, saved or not, and its entry's index.
    pub fn note(&self) -> Option<(u64, Bytes)> {
        let noted = self.recent.iter().rfind(|entry| !entry.context.is_empty());
        noted.map(|entry| (entry.index, entry.context.clone())).or_else(|| self.store.note())
    }

    /// The root of the last batch in memory, where all are that are not known to be saved.
    pub fn last_head(&self) -> Option<Head> {
        self.recent.iter().rev().find_map(|entry| Batch::decode_head(&entry.data))
    }

    /// Whether the last entry is known to hold a commit.
    pub fn ends_in_a_commit(&self) -> bool {
        self.recent.back().is_some_and(|entry| Batch::has_commits(&entry.data))
    }

    /// Whether the entry at `index` must be read from the store.
    pub fn is_old(&self, index: u64) -> bool {
        index <= self.base.index
    }

    /// The entry at `index`, which is not old, and as many more as fit in `max_bytes`.
    pub fn recent(&self, index: u64, max_bytes: u64) -> Vec<Entry> {
        take_up_to(self.recent.range((index - self.base.index - 1) as usize..), max_bytes)
    }

    /// Takes in `entries`, in place of any from the first one's index on. The store is told apart.
    pub fn extend(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(entry) = self.recent.pop_back_if(|entry| entry.index >= first.index) {
            self.recent_bytes -= weight(&entry);
        }
        assert!(!self.is_old(first.index), "a saved entry is never replaced");
        let added: usize = entries.iter().map(weight).sum();
        (self.recent_bytes, self.grown) = (self.recent_bytes + added, self.grown + added);
        self.recent.extend(entries.iter().cloned());
    }

    /// Lets go of the oldest saved entries, and of all that were purged.
    pub fn trim(&mut self, Bounds { first_index, purged_below, saved_index, .. }: Bounds) {
        self.history_start = first_index;
        let most = RECENT_BYTES.min(self.store.memory().limit(Use::Peers) as usize);
        while (self.recent_bytes > most || self.base.index + 1 < purged_below)
            && let Some(entry) = self.recent.pop_front_if(|entry| entry.index <= saved_index)
        {
            self.recent_bytes -= weight(&entry);
            self.base = Position { term: entry.term, index: entry.index };
        }
        self.charge.resize(self.recent_bytes as u64);
    }
}

/// The first of `entries`, and as many more as fit in `max_bytes`.
pub(crate) fn take_up_to<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    max_bytes: u64,
) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |(at, entry): &(usize, &Entry)| {
        bytes += weight(entry) as u64;
        *at == 0 || bytes <= max_bytes
    };
    entries.enumerate().take_while(fits).map(|(_, entry)| entry.clone()).collect()
}

impl Storage for Log {
    /// The replica sets the term and the voters itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        if self.lent.first().is_some_and(|entry| entry.index == low) {
            Ok(take_up_to(self.lent.iter().take((high - low) as usize), max_bytes))
        } else {
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let term = match index.checked_sub(self.base.index) {
            None => self.store.term(index),
            Some(0) => Some(self.base.term),
            Some(after) => self.recent.get(after as usize - 1).map(|entry| entry.term),
        };
        term.ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.history_start.min(self.base.index + 1))
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.recent.len() as u64)
    }

    /// A follower fetches an image by itself, and starts again on it.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
