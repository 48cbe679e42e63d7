//! Whether commits would fare better under another leader, because of this one's disk.

use std::time::Duration;

use super::followers::Followers;
use crate::node::Node;

/// A commit waits for the leader's disk even when both followers have it. A wait this long is slow.
const SLOW: Duration = Duration::from_millis(10);

/// The leader gives way when a run of slow waits has lasted this long, and has this many.
const SLOW_FOR: (Duration, u32) = (Duration::from_secs(1), 5);

/// Or when a single wait takes this long.
pub(super) const STALLED: Duration = Duration::from_millis(500);

/// Or when commits have waited this long and the store has not even proposed them.
const STUCK: Duration = Duration::from_secs(2);

/// How long a node that gave way for being slow, stuck or full leads before it does so again. It
/// doubles each time, so that a load which makes any leader slow does not pass leadership round and round.
const PATIENCE: Duration = Duration::from_secs(10);

/// Compares a leader's disk with its followers'. It outlasts a term.
#[derive(Default)]
pub(crate) struct DiskWatch {
    /// A commit was just refused for lack of space.
    full: bool,
    /// Another node would fare better: it has the room, or reads of this one's disk hang.
    is_unfit: bool,
    /// See [`Replica::set_syncs_quick`](crate::Replica::set_syncs_quick).
    are_syncs_quick: bool,
    /// The last commit index that was looked at.
    seen: u64,
    /// Since when that index has been committed without being durable here.
    behind: Option<Duration>,
    /// When the present run of slow waits began, and how many it has.
    slow: Option<(Duration, u32)>,
    /// Since when commits have waited, with nothing in flight and no sign of life from the store.
    stuck: Option<Duration>,
    /// When this node last gave way for being slow, and how often it has.
    gave_way: Option<(Duration, u32)>,
}

impl DiskWatch {
    pub fn reset(&mut self) {
        (self.behind, self.slow, self.stuck) = (None, None, None);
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
        let is_full = std::mem::take(&mut self.full);
        self.is_unfit =
            node.disk.has_a_hung_read() || (is_full && followers.have_others_more_room(node));
        let log = &node.raft.raft_log;
        let idling = log.committed == log.last_index() && node.log().has_work();
        self.observe(node.now, log.committed, log.persisted, idling)
    }

    fn observe(&mut self, now: Duration, committed: u64, durable: u64, idling: bool) -> bool {
        self.stuck = idling.then(|| self.stuck.unwrap_or(now));
        if let Some(since) = self.behind.take_if(|_| durable >= self.seen) {
            self.count_wait(since, now);
        }
        if self.behind.is_none() && committed > self.seen {
            self.seen = committed;
            self.behind = (committed > durable).then_some(now);
            if committed <= durable {
                self.count_wait(now, now);
            }
        }
        let patient =
            self.gave_way.is_some_and(|(at, times)| now < at + PATIENCE * (1 << times.min(6)));
        let slow = self
            .slow
            .is_some_and(|(start, waits)| now - start >= SLOW_FOR.0 && waits >= SLOW_FOR.1);
        let stuck = self.stuck.is_some_and(|since| now - since >= STUCK);
        let stalled = if self.are_syncs_quick { STUCK } else { STALLED };
        ((self.is_unfit || slow || stuck) && !patient)
            || self.behind.is_some_and(|since| now - since >= stalled)
    }

    /// A slow disk has a quick sync now and then, so that only shortens a run of slow ones.
    fn count_wait(&mut self, since: Duration, now: Duration) {
        let (start, waits) = self.slow.unwrap_or((since, 0));
        let waits =
            if now - since >= SLOW && !self.are_syncs_quick { waits + 1 } else { waits / 2 };
        self.slow = (waits > 0).then_some((start, waits));
    }

    pub(super) fn give_way(&mut self, now: Duration) {
        self.gave_way = Some((now, self.gave_way.map_or(0, |(_, times)| times + 1)));
        self.reset();
    }
}
