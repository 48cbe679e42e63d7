//! Computes a batch's roots, while its parts are still being appended.
//!
//! A leader's followers need the root and not the leader's appends, so the batch goes to them from
//! here, and all copies append side by side.

use std::ops::Range;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;

use super::state::Role;
use super::{Flight, Pipeline};
use crate::event::{Event, LogEntry};
use crate::format::batch::Batch;
use crate::format::entry;
use crate::{Error, Result, Root};

/// What sealing needs of a batch in flight, to run beside its appends.
pub(super) struct Sealing {
    /// What the batch's entry in the replicated log will say, but for the batch.
    entry: LogEntry,
    own: bool,
    pub pieces: usize,
    advanced: Mutex<Advanced>,
}

/// How many pieces are done, and their shards' roots.
struct Advanced {
    pieces: usize,
    roots: Vec<Root>,
}

/// What came of sealing a batch.
pub(super) struct Sealed {
    /// Each part's shard's root.
    pub roots: Vec<Root>,
    /// The batch, with its global root.
    pub batch: Result<Batch>,
}

impl Sealing {
    /// The shards' roots are advanced in `pieces` of about the same bytes, which any cores may do.
    pub fn of(flight: &Flight, pieces: usize) -> Self {
        let Flight { index, term, own, ref note, ref batch, .. } = *flight;
        let entry = LogEntry { index, term, note: note.clone(), ..LogEntry::default() };
        let roots = vec![Root::default(); batch.parts.len()];
        Self { entry, own, pieces, advanced: Mutex::new(Advanced { pieces: 0, roots }) }
    }
}

/// The parts in one of so many `pieces` of about the same bytes.
pub(super) fn parts_of(batch: &Batch, piece: usize, pieces: usize) -> Range<usize> {
    let start = |piece| {
        let byte = batch.data.len() * piece / pieces;
        batch.parts.partition_point(|part| part.range.start < byte)
    };
    start(piece)..start(piece + 1)
}

impl Pipeline {
    /// Advances the roots of one piece's shards. The call that ends last also advances the global
    /// root above them all, and gives the result.
    pub(super) fn seal(&self, sealing: &Sealing, batch: &Batch, piece: usize) -> Option<Sealed> {
        let range = parts_of(batch, piece, sealing.pieces);
        let parts = &batch.parts[range.clone()];
        let mut roots = self.hash_tree.read().shard_roots(parts.iter().map(|part| part.shard));
        entry::advance_all(&mut roots, parts.iter().map(|part| batch.entries(part)));

        let mut advanced = sealing.advanced.lock();
        advanced.roots[range].copy_from_slice(&roots);
        advanced.pieces += 1;
        if advanced.pieces < sealing.pieces {
            return None;
        }
        let roots = std::mem::take(&mut advanced.roots);
        let mut tree = self.hash_tree.write();
        tree.update(batch.parts.iter().map(|part| part.shard).zip(roots.iter().copied()));
        let root = tree.root();
        drop(tree);
        Some(Sealed { roots, batch: self.set_root(sealing, batch.clone(), root) })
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
            summary.saved = self.releaser.stamp();
        }
        if sealing.own && self.shared.is_replica() {
            let LogEntry { index, term, ref note, .. } = sealing.entry;
            let entry = LogEntry::of(index, term, note.clone(), &batch);
            // The entry ends with the same bytes, and one copy of a large commit is enough.
            batch.data = entry.batch.slice(entry.batch.len() - batch.data.len()..);
            self.propose(entry);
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
            drop(state);
            self.shared.env.scheduler.give_way();
        }
    }
}
