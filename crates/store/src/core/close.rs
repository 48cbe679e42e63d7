//! Closing: answer what was admitted, let background work end, checkpoint, and let go.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_channel::oneshot;

use super::Core;
use crate::env::Pool;
use crate::{Cause, Error, Result};

const POLL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Closer {
    result: Option<Result<()>>,
    waiters: Vec<oneshot::Sender<Result<()>>>,
}

impl Core {
    /// Starts to close, if nothing has yet. The receiver gets the result.
    pub fn begin_close(self: &Arc<Self>) -> oneshot::Receiver<Result<()>> {
        let (sender, receiver) = oneshot::channel();
        match &mut *self.closer.lock() {
            Closer { result: Some(result), .. } => drop(sender.send(result.clone())),
            Closer { waiters, .. } => waiters.push(sender),
        }
        if !self.closing.swap(true, Ordering::SeqCst) {
            if self.is_replica() {
                self.pipeline.follow(Cause::Closed);
            }
            // One more try at voiding, if that is owed.
            self.pipeline.tick();
            let core = self.clone();
            self.env.spawn(Pool::Checkpoint, move || core.close_when_quiet());
        }
        receiver
    }

    /// Stops as a crash would, with no disk work.
    pub fn abandon(&self) {
        self.closing.store(true, Ordering::SeqCst);
        let queued = self.pipeline.state.lock().abandon();
        drop(queued);
        self.closed(Err(Error::closed()));
    }

    fn close_when_quiet(self: Arc<Self>) {
        if self.closer.lock().result.is_some() {
            return;
        }
        let mut state = self.pipeline.state.lock();
        let (quiet, stuck) = (state.is_quiet(), state.is_stuck());
        let all_saved = state.durable_index == state.saved_index;
        if quiet {
            state.abandon();
        }
        drop(state);
        if !quiet || self.busy.load(Ordering::SeqCst) > 0 || self.checkpointer.is_running() {
            let core = self.clone();
            return self.env.spawn_after(POLL, Pool::Checkpoint, move || core.close_when_quiet());
        }

        self.ledger.lock().absorb_all();
        // The next open of a cleanly closed store does not look for booked space.
        while self.logs.cancel_a_booking() {}
        self.checkpointer.renew_if_damaged();
        drop(self.note_suspects());
        let untouched = self.published().manifest.closed && !self.checkpointer.is_needed();
        // Reused segments hold old records, which the next open would have to clear.
        let blanked = match untouched || stuck {
            true => Ok(()),
            false => self.segments.drop_reusable().and_then(|()| self.reclaimer.blank_spares()),
        };
        let clean = blanked.is_ok() && !stuck && all_saved && self.ledger.lock().all_returned();
        if clean && !untouched && !self.is_replica() {
            self.pipeline.keep_used();
        }
        let core = self.clone();
        self.checkpointer.last(clean, Box::new(move |result| core.closed(blanked.and(result))));
    }

    fn closed(&self, result: Result<()>) {
        self.maintenance.abandon_compactions();
        self.logs.release_all();
        self.files.forget_all();
        self.pipeline.releaser.close();
        self.writer_lock.lock().take();
        let mut closer = self.closer.lock();
        closer.waiters.drain(..).for_each(|waiter| drop(waiter.send(result.clone())));
        closer.result.get_or_insert(result);
    }
}
