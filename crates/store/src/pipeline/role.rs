//! Ends a pipeline's time as the maker of batches.

use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;

use super::{Pipeline, Role};
use crate::env::Pool;
use crate::shared::Events;
use crate::{Cause, Error, Result};

const POLL: Duration = Duration::from_micros(500);

impl Pipeline {
    /// Stops taking commits. Those that wait are answered *unknown*.
    pub fn follow(self: &Arc<Self>, cause: Cause) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.role, Role::Following) != Role::Following {
            // Batches that were ordered and never proposed must go.
            let proposed = state.recent.last_index;
            state.truncate(proposed);
        }
        state.notes.clear();
        state.compactions.clear();
        state.is_winding_down = false;
        let answer = state.give_up_replies(cause, "this replica stopped leading".into());
        self.wake(state);
        answer();
    }

    /// Makes a lone store that is winding down a follower, once all that it ordered is saved.
    pub fn follow_once_saved(self: Arc<Self>, events: Events, done: oneshot::Sender<Result<()>>) {
        let mut state = self.state.lock();
        if state.is_stuck() || self.shared.is_closing() {
            // A close waits for the queued commits to be answered.
            state.is_winding_down = false;
            self.wake(state);
            let failed = Error::Unavailable("a write failed as the store became a replica".into());
            return drop(done.send(Err(failed)));
        } else if !state.owes_no_answer() || state.saved_index < state.ordered_index {
            drop(state);
            let env = self.shared.env.clone();
            return env
                .spawn_after(POLL, Pool::Commit, move || self.follow_once_saved(events, done));
        }
        assert!(self.shared.events.set(events).is_ok(), "a store becomes a replica once");
        // A lone store keeps no entries in memory. Those that it made all have one term.
        (state.recent.last_index, state.commit_index) = (state.saved_index, state.saved_index);
        (state.role, state.is_winding_down) = (Role::Following, false);
        self.wake(state);
        drop(done.send(Ok(())));
    }
}
