//! Computes a batch's roots, while its parts are still being appended.
//!
//! A leader's followers need the root and not the leader's appends, so the batch goes to them from
//! here, and all copies append side by side.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::Flight;
use super::state::Role;
use crate::core::Core;
use crate::format::batch::{Batch, Part};
use crate::format::entry;
use crate::replica::{Event, LogEntry};
use crate::{Error, Result, Root};

/// A batch whose parts are being hashed, a branch of the hash tree at a time, on any threads.
pub(super) struct Sealing {
    /// What the batch's entry in the replicated log will say, but for the batch.
    entry: LogEntry,
    own: bool,
    /// The parts on each branch that has some. A batch with no parts has one empty range.
    pub branches: Vec<Range<usize>>,
    /// How many of those are not yet hashed.
    left: AtomicUsize,
}

/// What came of hashing one branch.
pub(super) struct Hashed {
    /// Each of its parts' shard's root.
    pub roots: Vec<Root>,
    /// If it was the last to end: the batch, with its global root.
    pub sealed: Option<Box<Result<Batch>>>,
}

impl Core {
    pub(super) fn begin_sealing(&self, flight: &Flight) -> Sealing {
        let Flight { index, term, own, ref note, ref batch, .. } = *flight;
        let branch = |part: &Part| self.pipeline.hash_tree.branch_of(part.shard);
        let mut end = 0;
        let mut branches: Vec<_> = (batch.parts.chunk_by(|a, b| branch(a) == branch(b)))
            .map(|parts| {
                end += parts.len();
                end - parts.len()..end
            })
            .collect();
        branches.resize(branches.len().max(1), 0..0);
        let entry = LogEntry { index, term, note: note.clone(), ..LogEntry::default() };
        Sealing { entry, own, left: branches.len().into(), branches }
    }

    /// Advances the roots on one of `sealing`'s branches. The call that ends last seals the batch.
    pub(super) fn hash_branch(&self, sealing: &Sealing, batch: &Batch, at: usize) -> Hashed {
        let parts = &batch.parts[sealing.branches[at].clone()];
        let next = |part: &Part, root| entry::advance(root, batch.entries(part));
        let roots = self.pipeline.hash_tree.advance(parts, |part| part.shard, next);
        let is_last = sealing.left.fetch_sub(1, Ordering::SeqCst) == 1;
        Hashed { roots, sealed: is_last.then(|| Box::new(self.seal(sealing, batch.clone()))) }
    }

    fn seal(&self, sealing: &Sealing, mut batch: Batch) -> Result<Batch> {
        let root = self.pipeline.hash_tree.root();
        let summary = &mut batch.summary;
        if !sealing.own && summary.commits > 0 && summary.head.root != root {
            let (seq, theirs) = (summary.head.seq, summary.head.root);
            return Err(Error::Invalid(format!(
                "at seq {seq} the leader's root is {theirs}, and this one is {root}"
            )));
        }
        summary.head.root = root;
        if sealing.own && summary.commits > 0 {
            summary.returned_seq = self.returned.load(Ordering::SeqCst);
        }
        if sealing.own && self.events.is_some() {
            let LogEntry { index, term, ref note, .. } = sealing.entry;
            self.propose(LogEntry::of(index, term, note.clone(), &batch));
        }
        Ok(batch)
    }

    fn propose(&self, entry: LogEntry) {
        let mut state = self.pipeline.state.lock();
        if matches!(state.role, Role::Leading { term, .. } if term == entry.term)
            && state.failure.is_none()
        {
            state.recent.push(entry.clone());
            self.emit(Event::Proposed(entry));
        }
    }
}
