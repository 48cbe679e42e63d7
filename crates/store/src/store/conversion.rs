//! Makes an open lone store one copy of a partition, without closing it.
//!
//! A close must sync every dirty shard, and an open starts with cold caches, and no commit is saved
//! meanwhile. Here the disk work comes first and runs beside the commits. They then stop only for
//! as long as the batches in flight take.

use bytes::Bytes;
use futures_channel::oneshot;

use crate::disk::Files;
use crate::env::Env;
use crate::format::manifest::Manifest;
use crate::layout::Layout;
use crate::{Error, Event, ReplicaLog, Result, Store};

impl Store {
    /// Whether the store in `env` opens only with [`open_replica`](Self::open_replica).
    pub fn is_replicated(env: &Env) -> Result<bool> {
        let files = Files::new(env.disk.clone(), 1);
        Ok(Manifest::read(&files, Layout::newest_generation(&files)?)?.overview.replicated)
    }

    /// Records that this lone store is a replica from its next open on, with `note` as its latest.
    /// One manifest holds both, so a crash leaves both or neither. Commits go on as before.
    ///
    /// After an error, a later checkpoint may still record it.
    pub fn mark_replicated(&self, note: Bytes) -> Result<()> {
        assert!(!self.core.is_replica(), "a replica's notes are entries of its log");
        let mut ledger = self.core.ledger.lock();
        let overview = &mut ledger.catalog.overview;
        (overview.replicated, overview.note) = (true, Some((overview.position.index, note)));
        ledger.version += 1;
        drop(ledger);
        self.checkpoint()
    }

    /// Whether it is [marked](Self::mark_replicated), or a later checkpoint may record that it is.
    pub fn may_be_marked(&self) -> bool {
        self.core.ledger.lock().catalog.overview.replicated
    }

    /// Leaves a [marked](Self::mark_replicated) store as [`open_replica`](Self::open_replica)
    /// would. The commits that were ordered are saved first, and the rest are turned away.
    /// After an error the store must be closed.
    pub fn become_replica(
        &self,
        events: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<ReplicaLog> {
        let is_marked = self.core.published().manifest.overview.replicated;
        assert!(is_marked, "no record is made as a replica before a manifest says so");
        let (done, converted) = oneshot::channel();
        self.core.pipeline.state.lock().is_winding_down = true;
        self.core.pipeline.clone().follow_once_saved(Box::new(events), done);
        self.core.env.wait(converted).unwrap_or_else(|| Err(Error::closed()))?;
        Ok(ReplicaLog(self.core.pipeline.clone()))
    }
}
