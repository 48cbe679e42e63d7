//! What the pipeline and the expirer tell each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use crate::shared::Shared;
use crate::{Commit, Op, Seq};

#[derive(Default)]
pub(crate) struct Notices {
    /// How many holds have been taken. The rules may have changed under any of them.
    pub(super) changes: Mutex<u64>,
    /// Each [`Hold`] has a clone.
    holds: Arc<()>,
    /// A load has had its answer since the loads were last read.
    pub(super) has_new_loads: Arc<AtomicBool>,
    /// The last root that retention made, or may have made in an earlier run or on another leader.
    pub(super) last_root: AtomicU64,
}

/// Tells retention of a load, once that has its answer and this is dropped.
pub(crate) struct LoadNotice(Arc<AtomicBool>);

impl Drop for LoadNotice {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// While one exists, retention admits no commit.
pub(crate) struct Hold {
    _counted: Arc<()>,
}

impl Notices {
    /// Call this before `commit` is queued, and keep what it gives until the commit is answered.
    pub fn note_rule_change(&self, commit: &Commit) -> Option<Hold> {
        commit.ops.iter().any(|op| matches!(op, Op::SetRetention { .. })).then(|| self.hold())
    }

    /// As [`note_rule_change`](Self::note_rule_change), for a commit that loads old keys.
    pub fn note_load(&self, commit: &Commit) -> Option<LoadNotice> {
        let is_load = commit.ops.iter().any(|op| matches!(op, Op::Backdate { .. }));
        is_load.then(|| LoadNotice(self.has_new_loads.clone()))
    }

    /// Holds retention back. Afterward it reads the rules again.
    pub(super) fn hold(&self) -> Hold {
        let mut changes = self.changes.lock();
        *changes += 1;
        Hold { _counted: self.holds.clone() }
    }

    /// How many holds have been taken, if none is left.
    pub(super) fn settled_changes(&self) -> Option<u64> {
        let changes = self.changes.lock();
        (Arc::strong_count(&self.holds) == 1).then_some(*changes)
    }

    /// Whether the space of expired keys waits for a caller's commit to follow the root at `seq`.
    pub fn awaits_return(&self, seq: Seq, shared: &Shared) -> bool {
        self.last_root.load(SeqCst) == seq && shared.returned.load(SeqCst) < seq
    }
}
