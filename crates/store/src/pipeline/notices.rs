//! What the pipeline and the expirer tell each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;

use crate::{Commit, Op, Seq};

#[derive(Default)]
pub(crate) struct Notices {
    /// The last commit that was ordered with a change of the rules. It may never be saved.
    pub rules_seq: AtomicU64,
    /// A load has had its answer since the loads were last read.
    pub has_new_loads: Arc<AtomicBool>,
}

/// What one of retention's commits rests on. It must not be ordered after a change of these rules.
pub(crate) struct Basis {
    /// The rules were read as of this commit.
    pub seq: Seq,
    /// Those that it carries out.
    pub patterns: Vec<Bytes>,
}

/// Tells retention of a load, once that has its answer and this is dropped.
pub(crate) struct LoadNotice(Arc<AtomicBool>);

impl Drop for LoadNotice {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

impl Notices {
    /// Says that commit `seq`, which has just been ordered, changes the rules.
    pub fn note_rule_change(&self, seq: Seq) {
        self.rules_seq.store(seq, SeqCst);
    }

    /// Call this before `commit` is queued, and keep what it gives until the commit is answered.
    pub fn note_load(&self, commit: &Commit) -> Option<LoadNotice> {
        let is_load = commit.ops.iter().any(|op| matches!(op, Op::Backdate { .. }));
        is_load.then(|| LoadNotice(self.has_new_loads.clone()))
    }
}
