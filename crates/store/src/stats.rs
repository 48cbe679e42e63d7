//! What an operator wants to know of an open store.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::disk::Space;
use crate::format::record::Record;
use crate::{CommitError, Error, Head, Outcome, Passage, Seq};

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
    /// Batches that were saved.
    pub batches: u64,
    /// The time that they took in all, on a follower too.
    pub passage: Passage,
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

/// What opening a store found and did.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Recovery {
    /// The last writer closed it, and left nothing to repair.
    pub clean: bool,
    /// Records read after the manifest.
    pub replayed_records: u64,
    /// Commit-log bytes that they took.
    pub replayed_bytes: u64,
    /// Records that were torn, or lay behind a torn one. None of them was saved.
    pub dropped_records: u64,
    /// Bytes that unsaved commits had left in shard logs.
    pub dropped_bytes: u64,
    /// Shard files that are missing or too short. Other shards work as usual.
    pub damaged: Vec<Error>,
    /// How long it took.
    pub took: Duration,
}

/// What is kept beyond the live state.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub pins: usize,
    pub pinned_bytes: u64,
    pub history_bytes: u64,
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
    /// Those that change once a batch or less.
    pub fn slow(&self) -> Stats {
        self.slow.lock().clone()
    }

    /// `stats`, with the present counts of answers.
    pub fn with_answers(&self, stats: Stats) -> Stats {
        Stats {
            saved: self.saved.load(Relaxed),
            conflicts: self.conflicts.load(Relaxed),
            refused: self.refused.load(Relaxed),
            ..stats
        }
    }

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

    pub fn passed(&self, passage: &Passage) {
        let mut stats = self.slow.lock();
        stats.batches += 1;
        stats.passage.0.iter_mut().zip(passage.0).for_each(|(sum, took)| *sum += took);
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
