//! Whether a leader's callers have lost it, though its peers have not.
//!
//! Only the callers know, so they tell the followers. One caller's bad cable must not move a leader
//! that the rest are using, so their word counts only once most of the commits have stopped.

use std::collections::VecDeque;
use std::time::Duration;

use crate::NodeId;

/// The rate of commits is that of this long.
const WINDOW: Duration = Duration::from_secs(1);
const SAMPLES: u32 = 10;

/// The usual rate is the highest of late, and halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// The commits have stopped at this share of that.
const STOPPED: f64 = 0.25;

/// Complaints must go on for this long, since one may be from before a pause of the whole partition.
const LASTING: Duration = Duration::from_millis(400);

/// They have ended after a gap of this long.
const ENDED: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Callers {
    /// How many bytes the log had gained at some times, the oldest first.
    samples: VecDeque<(Duration, usize)>,
    /// In bytes a second.
    rate: f64,
    usual: f64,
    /// When the first and the last of a run of complaints came, and the follower that passed that on.
    complaints: Option<(Duration, Duration, NodeId)>,
}

impl Callers {
    /// The log has `grown` by so many bytes in all.
    pub fn count(&mut self, grown: usize, now: Duration) {
        let last = self.samples.back().map_or(Duration::ZERO, |&(at, _)| at);
        if now < last + WINDOW / SAMPLES {
            return;
        }
        while self.samples.get(1).is_some_and(|&(at, _)| at + WINDOW <= now) {
            self.samples.pop_front();
        }
        if let Some(&(then, before)) = self.samples.front() {
            self.rate = (grown - before) as f64 / (now - then).max(WINDOW).as_secs_f64();
            let faded = self.usual * 0.5f64.powf((now - last).div_duration_f64(HALF_LIFE));
            self.usual = faded.max(self.rate);
        }
        self.samples.push_back((now, grown));
    }

    pub fn complain(&mut self, follower: NodeId, now: Duration) {
        let run = self.complaints.filter(|&(_, last, _)| now < last + ENDED);
        self.complaints = Some((run.map_or(now, |(first, ..)| first), now, follower));
    }

    pub fn forget_complaints(&mut self) {
        self.complaints = None;
    }

    /// A follower that the callers reach, if they have lost this node.
    pub fn heir(&self, now: Duration) -> Option<NodeId> {
        let (first, last, follower) = self.complaints?;
        let is_lasting = last >= first + LASTING && now < last + LASTING;
        (is_lasting && self.rate <= STOPPED * self.usual).then_some(follower)
    }
}
