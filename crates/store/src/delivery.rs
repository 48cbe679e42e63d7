//! Returning a root: the step from a saved commit to one that observers may show.
//!
//! A root is returned when a commit's caller has it. For a caller in this process that is when its
//! callback has run or its future has completed. A server's callers are elsewhere, so it
//! [forwards](crate::Store::forward) their commits, and reports each reply's write to its socket
//! through a [`Delivery`]. Nothing waits for one: a root that is never delivered is simply passed
//! by the next that is.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::core::Core;
use crate::watermark::Watermark;
use crate::{Seq, Store};

/// A write to a socket takes microseconds. One that has taken this long was interrupted, and its
/// caller may have had the root for as long.
const OVERDUE: Duration = Duration::from_millis(1);

/// Reports to a store which of its roots have reached their callers. It does not keep the store
/// open, and does nothing once that has closed.
#[derive(Clone, Debug)]
pub struct Delivery(Weak<Core>);

/// A write that may carry roots. Until it is dropped, observers are not told that they are current
/// past its start, since a caller may hold a root that the store has yet to hear of.
pub struct Sending {
    core: Arc<Core>,
    began: Duration,
}

#[derive(Default)]
pub(crate) struct Deliveries {
    /// The highest root that has been delivered. The watermark follows it.
    highest: AtomicU64,
    /// When each write that is under way began.
    sending: Mutex<Vec<Duration>>,
}

impl Store {
    /// The handle through which the receipts of [`forward`](Self::forward) are returned.
    pub fn delivery(&self) -> Delivery {
        Delivery(Arc::downgrade(&self.core))
    }
}

impl Delivery {
    /// Call this before a write that may complete a reply. The write must not block.
    pub fn begin(&self) -> Option<Sending> {
        let core = self.0.upgrade()?;
        let began = core.now();
        core.deliveries.sending.lock().push(began);
        Some(Sending { core, began })
    }

    /// Says that a caller has been sent all of a receipt with this
    /// [`root_seq`](crate::Receipt::root_seq), and so lets observers show that root.
    pub fn returned(&self, root_seq: Seq) {
        let Some(core) = self.0.upgrade() else { return };
        if core.deliveries.highest.fetch_max(root_seq, Ordering::SeqCst) < root_seq {
            let mut state = core.pipeline.state.lock();
            state.released = state.released.max(Some(root_seq));
            core.wake(state);
        }
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        let mut sending = self.core.deliveries.sending.lock();
        let mine = sending.iter().position(|&began| began == self.began);
        sending.swap_remove(mine.expect("it was entered when it began"));
    }
}

impl Core {
    /// Releases every root that has been delivered, and gives the start of the oldest write that
    /// may have delivered another.
    pub fn release_delivered(&self, watermark: Option<&Watermark>) -> Option<Duration> {
        // In this order: a write reports its root before it ends.
        let oldest = self.deliveries.sending.lock().iter().copied().min();
        let highest = self.deliveries.highest.load(Ordering::SeqCst);
        if highest > self.returned.load(Ordering::SeqCst) {
            self.release(highest, watermark);
        }
        oldest
    }

    /// The last root that any caller has, if this store can tell.
    pub fn last_returned(&self) -> Option<Seq> {
        // Held while callers are answered, so no root is returned and not yet counted.
        let watermark = self.watermark.lock();
        let oldest = self.release_delivered(watermark.as_ref());
        let is_overdue = oldest.is_some_and(|began| began + OVERDUE < self.now());
        (!is_overdue && self.knows_returned()).then(|| self.returned.load(Ordering::SeqCst))
    }
}
