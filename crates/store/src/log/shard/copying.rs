//! Leaves the parts that fit in their logs' padding to the disk's [`Copier`], a batch at a time.
//!
//! Such a part gets its place with the others, and is written once all have theirs, before the
//! record. Nothing cuts its padding meanwhile, since a checkpoint sees that it is not saved.

use std::sync::Arc;

use super::{OpenLog, ShardLogs};
use crate::Result;
use crate::disk::{Copier, Handle, Overwrite, WINDOW};
use crate::format::entry::MOST_PADDING;
use crate::format::record::Placed;

/// Waking the helper costs about as much as writing this many parts.
const LEAST_PARTS: usize = 8;

const _: () = assert!(WINDOW.is_multiple_of(MOST_PADDING), "a step lies within one window");

/// A part that has its place in padding, and has yet to be written.
pub(crate) struct Deferred {
    handle: Arc<Handle>,
    witness: u64,
    /// The least length that its file can have.
    known_len: u64,
}

impl OpenLog {
    /// Leaves a carried part to `copier`, if it lies within padding.
    pub(super) fn defer(
        &mut self,
        copier: &Arc<Copier>,
        placed: &Placed,
        known_len: u64,
    ) -> Option<Deferred> {
        (placed.end() <= self.padded).then(|| {
            self.lease.get_or_insert_with(|| copier.lease(placed.shard, &self.handle));
            Deferred { handle: self.handle.clone(), witness: self.witness, known_len }
        })
    }

    /// Notes the last byte of a part that is not zero. See [`Overwrite::witness`].
    pub(super) fn note_witness(&mut self, placed: &Placed, entries: &[u8]) {
        if let Some(at) = entries.iter().rposition(|&byte| byte != 0) {
            self.witness = placed.offset + at as u64;
        }
    }
}

impl ShardLogs {
    /// Whether a batch of this many parts should defer what it can.
    pub fn should_defer(&self, parts: usize) -> bool {
        let Some(copier) = self.copier.as_ref().filter(|_| parts >= LEAST_PARTS) else {
            return false;
        };
        copier.ask().unwrap_or_else(|error| {
            tracing::warn!(%error, "appends cost more until a helper process can be started");
            false
        })
    }

    /// Writes a batch's deferred parts.
    pub fn write_deferred<'a>(
        &self,
        mut parts: impl Iterator<Item = (&'a Deferred, &'a Placed, &'a [u8])> + Clone,
    ) -> Result<()> {
        let Some(copier) = self.copier.as_ref().filter(|_| parts.clone().next().is_some()) else {
            return Ok(());
        };
        let overwrites = parts.clone().map(|(part, placed, bytes)| Overwrite {
            key: placed.shard,
            file: &part.handle,
            offset: placed.offset,
            bytes,
            witness: part.witness,
        });
        if self.files.overwrite(copier, overwrites) {
            return Ok(());
        }
        parts.try_for_each(|(part, placed, bytes)| {
            self.files.check_not_shortened(&part.handle, part.known_len)?;
            part.handle.write(bytes, placed.offset)
        })
    }
}
