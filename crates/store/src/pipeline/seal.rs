//! Computes a batch's roots, while its parts are still being appended.
//!
//! A leader's followers need the root and not the leader's appends, so the batch goes to them from
//! here, and all copies append side by side.

use std::ops::Range;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;

use super::Flight;
use super::state::Role;
use crate::core::Core;
use crate::format::batch::Batch;
use crate::format::entry;
use crate::replica::{Event, LogEntry};
use crate::{Error, Result, Root};

/// A batch whose parts are being hashed, in any order and on any threads.
pub(super) struct Sealing {
    /// What the batch's entry in the replicated log will say, but for the batch.
    entry: LogEntry,
    own: bool,
    /// Each part's shard's root before the batch.
    before: Vec<Root>,
    /// The roots after it, and how many of them are still to come.
    after: Mutex<(Vec<Root>, usize)>,
}

pub(super) struct Sealed {
    /// The batch, with its global root.
    pub batch: Batch,
    /// Each part's shard's root.
    pub roots: Vec<Root>,
}

impl Core {
    pub(super) fn begin_sealing(&self, flight: &Flight) -> Sealing {
        let Flight { index, term, own, ref note, ref batch, .. } = *flight;
        let tree = self.pipeline.hash_tree.lock();
        let before: Vec<_> = batch.parts.iter().map(|part| tree.shard_root(part.shard)).collect();
        let after = Mutex::new((before.clone(), before.len()));
        let entry = LogEntry { index, term, note: note.clone(), ..LogEntry::default() };
        Sealing { entry, own, before, after }
    }

    /// Advances the roots of the parts in `range`. The call that does the last seals the batch.
    pub(super) fn hash_parts(
        &self,
        sealing: &Sealing,
        batch: &Batch,
        range: Range<usize>,
    ) -> Option<Result<Sealed>> {
        let advance = |at| entry::advance(sealing.before[at], batch.entries(&batch.parts[at]));
        let advanced: Vec<Root> = range.clone().map(advance).collect();
        let mut after = sealing.after.lock();
        let (roots, left) = &mut *after;
        roots[range].copy_from_slice(&advanced);
        *left -= advanced.len();
        (*left == 0).then(|| self.seal(sealing, batch.clone(), std::mem::take(roots)))
    }

    fn seal(&self, sealing: &Sealing, mut batch: Batch, roots: Vec<Root>) -> Result<Sealed> {
        let mut tree = self.pipeline.hash_tree.lock();
        tree.update(batch.parts.iter().zip(&roots).map(|(part, &root)| (part.shard, root)));
        let root = tree.root();
        drop(tree);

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
        Ok(Sealed { batch, roots })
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
