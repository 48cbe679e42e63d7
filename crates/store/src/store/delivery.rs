//! Returning a root: the step from a saved commit to one that observers may show.
//!
//! A root is returned when a commit's caller has it. For a caller in this process that is when its
//! callback has run or its future has completed. A server's callers are elsewhere, so it
//! [forwards](crate::Store::forward) their commits, and reports each reply's write to its socket
//! through a [`Delivery`]. Nothing waits for one: a root that is never delivered is simply passed
//! by the next that is.

use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::pipeline::Pipeline;
use crate::{Seq, Store};

/// Reports to a store which of its roots have reached their callers. It does not keep the store
/// open, and does nothing once that has closed.
#[derive(Clone, Debug)]
pub struct Delivery(Weak<Pipeline>);

/// A write that may carry roots. Until it is dropped, observers are not told that they are current
/// past its start, since a caller may hold a root that the store has yet to hear of.
pub struct Sending {
    pipeline: Arc<Pipeline>,
    began: Duration,
}

impl Store {
    /// The handle through which the receipts of [`forward`](Self::forward) are returned.
    pub fn delivery(&self) -> Delivery {
        Delivery(Arc::downgrade(&self.core.pipeline))
    }
}

impl Delivery {
    /// Whether it is from this opening of `store`.
    pub fn is_of(&self, store: &Store) -> bool {
        self.0.as_ptr() == Arc::as_ptr(&store.core.pipeline)
    }

    /// Call this before a write that may complete a reply. The write must not block.
    pub fn begin(&self) -> Option<Sending> {
        let pipeline = self.0.upgrade()?;
        Some(Sending { began: pipeline.releaser.begin_sending(), pipeline })
    }

    /// Says that a caller has been sent all of a receipt with this
    /// [`root_seq`](crate::Receipt::root_seq), and so lets observers show that root.
    pub fn returned(&self, root_seq: Seq) {
        let Some(pipeline) = self.0.upgrade() else { return };
        if pipeline.releaser.note_delivered(root_seq) {
            let mut state = pipeline.state.lock();
            state.released = state.released.max(Some(root_seq));
            pipeline.wake(state);
        }
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        self.pipeline.releaser.end_sending(self.began);
    }
}
