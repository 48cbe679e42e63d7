//! Whether a leader must give way at once, because its disk is full or has stopped.
//!
//! One that is only slow is left to the [examination](super::Examination).

use std::time::Duration;

use super::followers::Followers;
use super::patience::Patience;
use crate::node::Node;

/// The leader gives way when a commit that both followers have waits this long for its own disk.
pub(super) const STALLED: Duration = Duration::from_millis(500);

/// Or when commits have waited this long and the store has not even proposed them.
const STUCK: Duration = Duration::from_secs(2);

/// Watches a leader's disk. It outlasts a term.
#[derive(Default)]
pub(crate) struct DiskWatch {
    /// A commit was just refused for lack of space.
    full: bool,
    /// See [`Replica::set_syncs_quick`](crate::Replica::set_syncs_quick).
    are_syncs_quick: bool,
    /// An index that is committed without being durable here, and since when.
    behind: Option<(u64, Duration)>,
    /// Since when commits have waited, with nothing in flight and no sign of life from the store.
    stuck: Option<Duration>,
    patience: Patience,
}

impl DiskWatch {
    pub fn reset(&mut self) {
        (self.behind, self.stuck) = (None, None);
    }

    pub fn set_syncs_quick(&mut self, are_syncs_quick: bool) {
        self.are_syncs_quick = are_syncs_quick;
    }

    /// The store has given a sign of life.
    pub fn hear_store(&mut self) {
        self.stuck = None;
    }

    pub fn note_full(&mut self) {
        self.full = true;
    }

    /// Says whether the leader should give way.
    pub(super) fn judge(&mut self, node: &Node, followers: &Followers) -> bool {
        let (log, now) = (&node.raft.raft_log, node.now);
        let is_full = std::mem::take(&mut self.full) && followers.have_others_more_room(node);
        let idling = log.committed == log.last_index() && node.log().has_work();
        self.stuck = idling.then(|| self.stuck.unwrap_or(now));
        self.behind.take_if(|(index, _)| log.persisted >= *index);
        if log.committed > log.persisted {
            self.behind.get_or_insert((log.committed, now));
        }
        let is_stuck = self.stuck.is_some_and(|since| now - since >= STUCK);
        let stalled = if self.are_syncs_quick { STUCK } else { STALLED };
        ((node.disk.has_a_hung_read() || is_full || is_stuck) && !self.patience.lasts(now))
            || self.behind.is_some_and(|(_, since)| now - since >= stalled)
    }

    pub(super) fn give_way(&mut self, now: Duration) {
        self.patience.give_way(now);
        self.reset();
    }
}
