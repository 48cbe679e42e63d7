//! Rounds of heartbeats, which show that a leader's term still stands.
//!
//! A follower that echoes a round had promised no later term when it did. One numbering serves all
//! who need to know that: reads, empty commits, vouching for a node, and the leader itself.

use std::collections::VecDeque;
use std::time::Duration;

use crate::NodeId;
use crate::reads::Ask;

/// A longer round trip than this is worth another round on its way.
const ROUND_GAP: Duration = Duration::from_millis(2);

/// No more rounds are on their way than this, so that nothing piles up on a link that is stuck.
const MOST_UNCONFIRMED: u64 = 128;

/// One leader's rounds.
pub(crate) struct Rounds {
    /// The last round that was sent, and the last that a quorum answered.
    sent: u64,
    confirmed: u64,
    /// When the last was sent.
    sent_at: Duration,
    /// Who waits for which round.
    waiting: VecDeque<(u64, Waiter)>,
    /// Someone should not have to wait for the next regular round.
    hurry: bool,
    /// When that is due.
    next_beat: Duration,
    /// How long the leader may go without a confirmed round, and when that time is up.
    patience: Duration,
    quorum_until: Duration,
}

/// Who waits for a round to be confirmed.
pub(super) enum Waiter {
    Store { ticket: u64 },
    Reader(Ask),
}

impl Rounds {
    pub fn new(now: Duration, election: Duration) -> Self {
        let patience = 2 * election;
        Self {
            sent: 0,
            confirmed: 0,
            sent_at: now,
            waiting: VecDeque::new(),
            hurry: false,
            next_beat: now,
            patience,
            quorum_until: now + patience,
        }
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// When the next regular round is due.
    pub fn next_beat(&self) -> Duration {
        self.next_beat
    }

    /// When the next round is due, unless an echo comes first.
    pub fn next_due(&self) -> Duration {
        self.hurried_at().map_or(self.next_beat, |hurried| hurried.min(self.next_beat))
    }

    /// When a round that is wanted soon may begin.
    fn hurried_at(&self) -> Option<Duration> {
        let gap = if self.confirmed == self.sent { Duration::ZERO } else { ROUND_GAP };
        (self.hurry && self.sent - self.confirmed < MOST_UNCONFIRMED).then(|| self.sent_at + gap)
    }

    /// Whether a regular round is due. The one after it then is, a `heartbeat` later.
    pub fn take_beat(&mut self, now: Duration, heartbeat: Duration) -> bool {
        let is_due = now >= self.next_beat;
        if is_due {
            self.next_beat = now + heartbeat;
        }
        is_due
    }

    /// The number of the next round. With `hurry`, that comes soon.
    pub fn next(&mut self, hurry: bool) -> u64 {
        self.hurry |= hurry;
        self.sent + 1
    }

    pub(super) fn add_waiter(&mut self, waiter: Waiter) {
        let round = self.next(!matches!(waiter, Waiter::Reader(Ask { urgent: false, .. })));
        debug_assert!(self.waiting.back().is_none_or(|it| it.0 <= round), "they wait in order");
        self.waiting.push_back((round, waiter));
    }

    pub fn forget_readers_on(&mut self, node: NodeId) {
        self.waiting.retain(|(_, it)| !matches!(it, Waiter::Reader(ask) if ask.node == node));
    }

    /// Begins a round if it is `regular`, or if there is a hurry and the last is confirmed or far away.
    pub fn begin(&mut self, regular: bool, now: Duration) -> bool {
        let begins = regular || self.hurried_at().is_some_and(|due| now >= due);
        if begins {
            (self.sent, self.sent_at, self.hurry) = (self.sent + 1, now, false);
        }
        begins
    }

    /// Confirms the latest round that `has_quorum`, of the last that was sent and those `answered`.
    pub fn confirm(
        &mut self,
        answered: impl Iterator<Item = u64>,
        has_quorum: impl Fn(u64) -> bool,
        now: Duration,
    ) {
        let open = answered.chain([self.sent]).filter(|&round| round > self.confirmed);
        if let Some(round) = open.filter(|&round| has_quorum(round)).max() {
            (self.confirmed, self.quorum_until) = (round, now + self.patience);
        }
    }

    /// Takes those whose round is confirmed.
    pub(super) fn take_confirmed(&mut self) -> Vec<Waiter> {
        let due = self.waiting.partition_point(|&(round, _)| round <= self.confirmed);
        self.waiting.drain(..due).map(|(_, waiter)| waiter).collect()
    }

    /// Whether no quorum has answered for so long that the leader must stand down.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.quorum_until
    }

    /// Gives a quorum at least until `time` to answer.
    pub fn wait_until(&mut self, time: Duration) {
        self.quorum_until = self.quorum_until.max(time);
    }
}
