//! Gathers the parts' figures.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Stats, StorageStats, Store};

impl Store {
    /// Its state and counters.
    pub fn stats(&self) -> Stats {
        let core = &self.core;
        let slow = core.counters.slow();
        let queued = core.pipeline.state.lock().queued() as u64;
        let (head, returned_seq) = (self.head(), core.returned.load(Relaxed));
        let counted = core.counters.with_answers(slow);
        Stats {
            head,
            returned_seq,
            queued,
            replay_bytes: core.replay_bytes() + core.checkpointer.unsynced_bytes(),
            space: core.files.space().unwrap_or_default(),
            ..counted
        }
    }

    /// Those of its [`stats`](Self::stats) that count records, parts and syncs. This waits for no disk.
    pub fn log_stats(&self) -> Stats {
        self.core.counters.slow()
    }

    /// Whether its tables are many times what it and the kernel could cache.
    pub fn is_outgrown(&self) -> bool {
        self.core.forest.is_outgrown()
    }

    /// Whether commits are getting through a backlog of their own reads, as after a restart. They
    /// then need the cores and the disk more than other reads do.
    pub fn is_catching_up(&self) -> bool {
        !self.core.governor.catching_up(self.core.now()).is_zero()
    }

    /// The state of its tables and background work. Unlike [`stats`](Self::stats), this looks at
    /// every written shard.
    pub fn storage_stats(&self) -> StorageStats {
        self.core.maintenance.stats()
    }
}
