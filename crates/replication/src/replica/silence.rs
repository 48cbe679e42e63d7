//! When a follower gives its leader up: once that hangs up, or has been silent for too long.
//!
//! Giving up only lets the follower poll, and answer polls. So a leader is deposed only when a quorum
//! has given it up, and a wrong guess costs an election at worst, never a commit.

use std::time::Duration;

use super::Replica;

/// How long a gap between a leader's messages makes its followers more patient.
const MEMORY: Duration = Duration::from_secs(60);

/// The gaps that this node has seen between the messages of a leader that was alive.
#[derive(Default)]
pub(super) struct Silence {
    /// The longest of late, and when it ended.
    longest: Duration,
    ended: Duration,
    /// When this node last found that it had not been running.
    stalled: Duration,
}

impl Silence {
    pub fn note_stall(&mut self, now: Duration) {
        self.stalled = now;
    }

    pub fn note_gap(&mut self, began: Duration, now: Duration) {
        let gap = now - began;
        if began >= self.stalled && (gap >= self.longest || now >= self.ended + MEMORY) {
            (self.longest, self.ended) = (gap, now);
        }
    }
}

impl Replica {
    /// How long its leader may be silent. A lossy link or a starved leader shows itself in gaps
    /// that are too short to give up for, long before both followers see one that is not.
    pub(super) fn patience(&self) -> Duration {
        let most = self.config.timing.election;
        (2 * self.silence.longest + self.heartbeat() / 2).clamp(most / 2, most)
    }

    /// Whether it still hears a leader, and so does not help to depose it.
    pub(super) fn is_loyal(&self) -> bool {
        self.leader.is_some()
            || (self.known_leader().is_some() && self.now < self.follower.heard + self.patience())
    }

    /// Whether it has only just had a leader, so that commits are waiting for the next.
    pub(super) fn is_bereft(&self) -> bool {
        let lately = self.now < self.follower.heard + 2 * self.config.timing.election;
        self.follower.beat.is_some() && lately
    }

    pub(super) fn peer_hung_up(&mut self, address: &str) {
        if self.leader.is_none() && self.leading_member().is_some_and(|it| it.address == address) {
            self.replace_leader_after(Duration::ZERO);
            self.stand_down(self.raft.term);
        }
    }
}
