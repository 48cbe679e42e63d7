//! When a follower gives its leader up: once that hangs up, or has been silent for too long.
//!
//! Giving up only lets the follower poll, and answer polls. So a leader is deposed only when a quorum
//! has given it up, and a wrong guess costs an election at worst, never a commit.

use std::time::Duration;

use crate::Timing;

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

    /// How long its leader may be silent. A lossy link or a starved leader shows itself in gaps
    /// that are too short to give up for, long before both followers see one that is not.
    pub fn patience(&self, timing: &Timing) -> Duration {
        let most = timing.election;
        (2 * self.longest + timing.heartbeat / 2).clamp(most / 2, most)
    }
}
