//! The records that an observer's feeds read lately. A feed keeps none between its calls, so these
//! are all the memory that any number of feeds take.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::feed::{Change, OP_OVERHEAD};
use crate::disk::Files;
use crate::format::record::Record;
use crate::log::{batch_of, changes_of};
use crate::{Error, Result};

/// A record, with its commits decoded by the first feed that wants them.
pub(super) struct Stored {
    pub record: Record,
    pub copies: Bytes,
    changes: OnceLock<Vec<Change>>,
    /// Feeds that want them at once wait for one to decode them.
    decoding: Mutex<()>,
}

/// Recent records by index.
pub(super) struct Batches {
    cache: Cache<u64, Arc<Stored>, ByMemory, FixedState>,
    /// The last one read that is too large for the cache. It may take a feed many calls.
    last: Mutex<Option<Arc<Stored>>>,
    /// Any record up to this size is in the cache for a while.
    cached_bytes: u64,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<u64, Arc<Stored>> for ByMemory {
    fn weight(&self, _: &u64, stored: &Arc<Stored>) -> u64 {
        stored.memory()
    }
}

impl Batches {
    pub fn new(memory: u64) -> Self {
        let cache =
            Cache::with(64, memory, ByMemory, FixedState::default(), DefaultLifecycle::default());
        Self { cached_bytes: cache.shard_capacity() / 2, cache, last: Mutex::default() }
    }

    /// The record at `index`, which `read` gives if it must.
    pub fn get(
        &self,
        index: u64,
        read: impl FnOnce() -> Result<(Record, Bytes)>,
    ) -> Result<Arc<Stored>> {
        if let Some(last) = self.last.lock().clone().filter(|it| it.record.header.index == index) {
            return Ok(last);
        }
        let stored = self.cache.get_or_insert_with(&index, || {
            read().map(|(record, copies)| {
                Arc::new(Stored {
                    record,
                    copies,
                    changes: OnceLock::new(),
                    decoding: Mutex::new(()),
                })
            })
        })?;
        if stored.memory() > self.cached_bytes {
            *self.last.lock() = Some(stored.clone());
        }
        Ok(stored)
    }
}

impl Stored {
    /// What it takes once it is decoded.
    pub fn memory(&self) -> u64 {
        let Record { extent, summary, parts, .. } = &self.record;
        let entries: u64 = parts.iter().map(|part| u64::from(part.len)).sum();
        extent.len + entries + (summary.op_shards.len() * OP_OVERHEAD) as u64
    }

    pub fn changes(&self, files: &Files) -> Result<&[Change]> {
        let _turn = self.changes.get().is_none().then(|| self.decoding.lock());
        if let Some(changes) = self.changes.get() {
            return Ok(changes);
        }
        let changes = changes_of(&batch_of(files, &self.record, &self.copies)?);
        let index = self.record.header.index;
        let damaged = || -> Error {
            self.record
                .extent
                .file
                .damaged(format!("record {index} disagrees with its shards' entries"))
        };
        let changes = changes.ok_or_else(damaged)?;
        Ok(self.changes.get_or_init(|| changes))
    }
}
