//! Tells the background work what was saved, and holds commits back while that work is behind.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::admit::Pending;
use super::{Pipeline, Role};
use crate::ShardId;
use crate::env::Pool;

/// A put that waits for room is judged again this often.
const ROOM_POLL: Duration = Duration::from_millis(5);

impl Pipeline {
    /// Runs after batches are saved. It must be quick.
    pub(super) fn after_batches(self: &Arc<Self>) {
        self.shared.governor.note_batch(self.shared.now());
        self.background.checkpointer.after_batches();
        self.background.maintenance.after_batches();
        let delay = self.push_back();
        if !delay.is_zero() && !std::mem::replace(&mut self.state.lock().held, true) {
            self.clone().end_hold_after(delay);
        }
    }

    /// The shards that must take no commit, because a damaged log keeps theirs in memory.
    pub(crate) fn overfull(&self) -> BTreeSet<ShardId> {
        self.background.maintenance.overfull()
    }

    /// Gives the queue its `unjudged` commits back, and holds all commits for a moment.
    pub(super) fn await_room(self: &Arc<Self>, unjudged: Vec<Pending>) {
        let mut state = self.state.lock();
        state.queue.put_back(unjudged);
        state.awaits_room = true;
        drop(state);
        let this = self.clone();
        self.shared.env.spawn_after(ROOM_POLL, Pool::Commit, move || {
            let mut state = this.state.lock();
            // The put may be a parked one.
            (state.awaits_room, state.warmed) = (false, true);
            this.wake(state);
        });
    }

    /// How long commits must wait for background work, before this is asked again.
    fn push_back(&self) -> Duration {
        self.background.maintenance.report_logs();
        let may_refuse = || self.state.lock().role != Role::Following;
        self.shared.governor.hold(self.shared.forest.log_growth(), may_refuse, self.shared.now())
    }

    /// Ends a hold after `delay`, unless the background work still pushes back.
    fn end_hold_after(self: Arc<Self>, delay: Duration) {
        let this = self.clone();
        self.shared.env.spawn_after(delay, Pool::Commit, move || {
            let more = this.push_back();
            if !more.is_zero() && !this.shared.is_closing() {
                return this.end_hold_after(more);
            }
            let mut state = this.state.lock();
            state.held = false;
            this.wake(state);
        });
    }
}
