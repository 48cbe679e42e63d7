//! Computes a batch's roots, while its parts are still being appended.
//!
//! A leader's followers need the root and not the leader's appends, so the batch goes to them from
//! here, and all copies append side by side.

use std::sync::atomic::Ordering;

use super::state::Role;
use super::{Flight, Pipeline};
use crate::format::batch::Batch;
use crate::format::entry;
use crate::replica::{Event, LogEntry};
use crate::{Error, Result, Root};

/// What sealing needs of a batch in flight, to run beside its appends.
pub(super) struct Sealing {
    /// What the batch's entry in the replicated log will say, but for the batch.
    entry: LogEntry,
    own: bool,
}

/// What came of sealing a batch.
pub(super) struct Sealed {
    /// Each part's shard's root.
    pub roots: Vec<Root>,
    /// The batch, with its global root.
    pub batch: Result<Batch>,
}

impl Sealing {
    pub fn of(flight: &Flight) -> Self {
        let Flight { index, term, own, ref note, .. } = *flight;
        Self { entry: LogEntry { index, term, note: note.clone(), ..LogEntry::default() }, own }
    }
}

impl Pipeline {
    /// Advances the roots of the batch's shards, and the global root above them.
    pub(super) fn seal(&self, sealing: &Sealing, batch: &Batch) -> Sealed {
        let mut tree = self.hash_tree.lock();
        let shards = batch.parts.iter().map(|part| part.shard);
        let mut roots: Vec<_> = shards.clone().map(|shard| tree.shard_root(shard)).collect();
        entry::advance_all(&mut roots, batch.parts.iter().map(|part| batch.entries(part)));
        tree.update(shards.zip(roots.iter().copied()));
        let root = tree.root();
        drop(tree);
        Sealed { roots, batch: self.set_root(sealing, batch.clone(), root) }
    }

    fn set_root(&self, sealing: &Sealing, mut batch: Batch, root: Root) -> Result<Batch> {
        let summary = &mut batch.summary;
        if !sealing.own && summary.commits > 0 && summary.head.root != root {
            let (seq, theirs) = (summary.head.seq, summary.head.root);
            return Err(Error::Invalid(format!(
                "at seq {seq} the leader's root is {theirs}, and this one is {root}"
            )));
        }
        summary.head.root = root;
        if sealing.own && summary.commits > 0 {
            summary.returned_seq = self.shared.returned.load(Ordering::SeqCst);
        }
        if sealing.own && self.shared.is_replica() {
            let LogEntry { index, term, ref note, .. } = sealing.entry;
            self.propose(LogEntry::of(index, term, note.clone(), &batch));
        }
        Ok(batch)
    }

    fn propose(&self, entry: LogEntry) {
        let mut state = self.state.lock();
        if matches!(state.role, Role::Leading { term, .. } if term == entry.term)
            && state.failure.is_none()
        {
            state.recent.push(entry.clone());
            self.shared.emit(Event::Proposed(entry));
        }
    }
}
