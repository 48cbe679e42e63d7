//! A writer's settings. None of them changes a root.

use std::time::Duration;

use crate::Info;

/// How to open a store for writing.
#[derive(Clone, Debug)]
pub struct Options {
    /// Makes the store if the directory has none. Off, an unmounted volume is an error.
    // It gains no speed. Off, because an unmounted volume would pass for an empty store. Turn it on
    // for a first start only: journal/testing/fault-tests.md.
    pub create: bool,
    /// The shard count of a new store, 4,096 by default. An existing store must match it.
    pub shards: Option<u32>,
    /// What a new store is made as, in place of `shards` and a random id. The copies of a
    /// partition share it.
    pub identity: Option<Info>,
    /// Bytes for all shards' recent writes, cached blocks and queued commits together.
    pub memory: u64,
    /// For a process that does little but run this store: what tells its resident bytes, such as
    /// [`resident_bytes`](crate::env::resident_bytes). The store then gives up as much of `memory`
    /// as it takes, up to half, to keep the whole process within `memory` and 128 MiB.
    // An overrun node on 1 GiB peaked at 1,109 MiB with it, and 1,218 to 1,327 without. Off,
    // because an embedding program's own memory would count against the store. Turn it on in a
    // process that only runs the store, as `serve` does: journal/storage/allocator.md.
    pub resident: Option<fn() -> u64>,
    /// The most bytes of history to keep. By default, 2% of the disk.
    pub history: Option<u64>,
    /// How long to keep history, within that size. By default an hour, unless a size is given.
    pub history_age: Option<Duration>,
    /// A batch's part of a shard up to this size is copied into the commit record, and the shard's
    /// log is synced later. A larger part is synced in the shard's log before the record.
    pub carry_limit: u64,
    /// The most bytes of such copies in one record. Parts beyond it are synced. It is at
    /// least 4 MiB, so that a full batch fits.
    pub carry_cap: u64,
    /// The most commit-log bytes between checkpoints. Above 16 MiB, it is also held to half of
    /// `memory`. A quarter of it starts a checkpoint if the last was some seconds ago. If checkpoints
    /// fall behind, commits stop at 3.5 times this, or times 1 MiB, which bounds what a restart replays.
    /// After checkpoints less than 7.5 s apart, a replica also reads the records of up to three of those.
    pub checkpoint_bytes: u64,
    /// Lets a lone store's checkpoints leave logs to later ones, as a replica's do. If a record is then
    /// damaged after a power loss, a salvage can keep commits in some of their shards only.
    // Under heavy load the logs then take 1.8 bytes of writes for each committed, and not 2.8. Off,
    // because of that salvage. Turn it on to test what replicas do, or for a store that is never
    // salvaged: journal/bugs/988-salvage-keeps-commits-that-it-cannot-read.md.
    pub defers_log_syncs: bool,
    /// How long after the last commit a checkpoint starts.
    pub idle_checkpoint: Duration,
    /// The size that commit-log files grow to under load, if the disk and `history` have room.
    pub segment_bytes: u64,
    /// Tables end at about this size, or sooner in a small shard or on a small disk.
    pub largest_table: u64,
    /// The most files to keep open. By default, what the process's limit leaves room for.
    pub descriptors: Option<usize>,
    /// The most bytes of dead files that readers may pin. By default, 10% of the disk.
    pub pin_cap: Option<u64>,
}

impl Options {
    /// The shard count of a new store when none is given.
    pub const DEFAULT_SHARDS: u32 = 4096;

    /// The defaults, with [`create`](Self::create) set.
    pub fn creating() -> Self {
        Self { create: true, ..Self::default() }
    }

    pub(crate) fn history_bytes(&self, disk_bytes: u64) -> u64 {
        self.history.unwrap_or(disk_bytes / 50)
    }

    pub(crate) fn history_age(&self) -> Option<Duration> {
        self.history_age.or(self.history.is_none().then_some(Duration::from_secs(3600)))
    }

    /// Lowers the commit log's sizes so that it leaves a small disk to the data. History expires a
    /// segment at a time, so those are also kept to a quarter of it.
    pub(crate) fn fitted(mut self, disk_bytes: u64) -> Self {
        let for_history = match self.history_bytes(disk_bytes) {
            0 => u64::MAX,
            history => (history / 4).max(1 << 20),
        };
        self.segment_bytes = self.segment_bytes.min(disk_bytes / 128).min(for_history);
        self.checkpoint_bytes = self.checkpoint_bytes.min(disk_bytes / 16);
        self
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            create: false,
            shards: None,
            identity: None,
            memory: 1 << 30,
            resident: None,
            history: None,
            history_age: None,
            carry_limit: 1 << 20,
            carry_cap: 8 << 20,
            checkpoint_bytes: 512 << 20,
            defers_log_syncs: false,
            idle_checkpoint: Duration::from_secs(2),
            segment_bytes: 32 << 20,
            largest_table: 64 << 20,
            descriptors: None,
            pin_cap: None,
        }
    }
}
