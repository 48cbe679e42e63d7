//! What an operator wants to know of an open store.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::core::Core;
use crate::disk::Space;
use crate::format::record::Record;
use crate::reclaim::Held;
use crate::{CommitError, Head, Outcome, Seq, Store};

/// A store's state and counters. The counters start at 0 when it is opened.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// The last saved root.
    pub head: Head,
    /// The last root that observers may show.
    pub returned_seq: Seq,
    /// Commits answered as saved, empty ones and retries included.
    pub saved: u64,
    /// Commits answered with a conflict.
    pub conflicts: u64,
    /// Commits that were ordered and then refused.
    pub refused: u64,
    /// Commits that wait to be ordered.
    pub queued: u64,
    /// Records written.
    pub records: u64,
    /// Their bytes.
    pub record_bytes: u64,
    /// Parts appended to shard logs.
    pub parts: u64,
    /// Their bytes.
    pub part_bytes: u64,
    /// Syncs of the commit log.
    pub syncs: u64,
    /// The time that they took in all.
    pub sync_time: Duration,
    /// A moving average of the latest ones.
    pub sync_latency: Duration,
    /// Manifests published.
    pub checkpoints: u64,
    /// Commit-log bytes that a restart would read.
    pub replay_bytes: u64,
    /// Bytes kept only as history.
    pub history_bytes: u64,
    /// Old manifests that readers have pinned.
    pub pins: u64,
    /// Bytes kept only for them.
    pub pinned_bytes: u64,
    /// The disk's size and free space; zeros if it would not say.
    pub space: Space,
}

#[derive(Default)]
pub(crate) struct Counters {
    saved: AtomicU64,
    conflicts: AtomicU64,
    refused: AtomicU64,
    /// The counters that change once a batch or less.
    slow: Mutex<Stats>,
}

impl Counters {
    pub fn answered(&self, outcome: &Outcome) {
        let counter = match outcome {
            Ok(_) => &self.saved,
            Err(CommitError::Conflict(_)) => &self.conflicts,
            Err(_) => &self.refused,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn recorded(&self, record: &Record) {
        let part_bytes: u64 = record.parts.iter().map(|part| u64::from(part.len)).sum();
        let mut stats = self.slow.lock();
        stats.records += 1;
        stats.record_bytes += record.extent.len;
        stats.parts += record.parts.len() as u64;
        stats.part_bytes += part_bytes;
    }

    pub fn synced(&self, took: Duration) {
        let mut stats = self.slow.lock();
        stats.syncs += 1;
        stats.sync_time += took;
        stats.sync_latency =
            if stats.syncs == 1 { took } else { (stats.sync_latency * 15 + took) / 16 };
    }

    pub fn checkpointed(&self) {
        self.slow.lock().checkpoints += 1;
    }

    pub fn history_bytes(&self) -> u64 {
        self.slow.lock().history_bytes
    }

    pub fn hold(&self, held: Held) {
        let mut stats = self.slow.lock();
        (stats.pins, stats.pinned_bytes, stats.history_bytes) =
            (held.pins as u64, held.pinned_bytes, held.history_bytes);
    }
}

impl Store {
    /// Those of its [`stats`](Self::stats) that count records, parts and syncs. This waits for no disk.
    pub fn log_stats(&self) -> Stats {
        self.core.counters.slow.lock().clone()
    }
}

impl Core {
    pub fn stats(&self) -> Stats {
        let counters = &self.counters;
        let slow = counters.slow.lock().clone();
        let queued = self.pipeline.state.lock().queued() as u64;
        let head = self.visible.load();
        Stats {
            head,
            returned_seq: self.returned.load(Relaxed),
            saved: counters.saved.load(Relaxed),
            conflicts: counters.conflicts.load(Relaxed),
            refused: counters.refused.load(Relaxed),
            queued,
            replay_bytes: self.replay_bytes() + self.checkpointer.unsynced_bytes(),
            space: self.files.space().unwrap_or_default(),
            ..slow
        }
    }
}
