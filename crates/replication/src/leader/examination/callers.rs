//! Whether a leader's callers have lost it, though its peers have not.
//!
//! Only the callers know, so they tell the followers. One caller's bad cable must not move a leader
//! that the rest are using. So their word counts only once most of the commits have stopped, and most
//! of the callers complain. The first alone happens by chance where commits are few, and the second
//! alone would let a few light callers outvote a gateway.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::NodeId;

/// The rate of commits is that of this long.
const WINDOW: Duration = Duration::from_secs(1);
const SAMPLES: u32 = 10;

/// The usual rate is the highest of late, and halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// The commits have stopped at this share of that.
const STOPPED: f64 = 0.25;

/// A caller still commits if it has within a [`WINDOW`], or since the first complaint, up to this long ago.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// Complaints must go on for this long, since one may be from before a pause of the whole partition.
const LASTING: Duration = Duration::from_millis(400);

/// They have ended after a gap of this long.
const ENDED: Duration = Duration::from_secs(2);

/// Says how many callers have sent this node a commit within a span.
pub type Attendance = Arc<dyn Fn(Duration) -> u32 + Send + Sync>;

/// A follower's word that so many callers cannot reach the leader.
#[derive(Clone, Copy)]
pub(crate) struct Complaint {
    pub follower: NodeId,
    /// A follower of release 0.6.0 does not count them. Only the commits can then tell.
    pub callers: Option<u32>,
    pub at: Duration,
}

#[derive(Default)]
pub(super) struct Callers {
    /// How many bytes the log had gained at some times, the oldest first.
    samples: VecDeque<(Duration, usize)>,
    /// In bytes a second.
    rate: f64,
    usual: f64,
    /// When a run of complaints began, and the last of them.
    complaints: Option<(Duration, Complaint)>,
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

    pub fn complain(&mut self, complaint: Complaint) {
        let run = self.complaints.filter(|(_, last)| complaint.at < last.at + ENDED);
        self.complaints = Some((run.map_or(complaint.at, |(first, _)| first), complaint));
    }

    pub fn forget_complaints(&mut self) {
        self.complaints = None;
    }

    /// A follower that the callers reach, if they have lost this node.
    pub fn heir(&self, attendance: Option<&Attendance>, now: Duration) -> Option<NodeId> {
        let (first, last) = self.complaints?;
        let is_lasting = last.at >= first + LASTING && now < last.at + LASTING;
        let span = (now - first).clamp(WINDOW, LONGEST_SILENCE);
        let are_most =
            || last.callers.is_none_or(|it| it > attendance.map_or(0, |count| count(span)));
        (is_lasting && self.rate <= STOPPED * self.usual && are_most()).then_some(last.follower)
    }
}

#[test]
fn callers_that_nobody_has_counted_are_not_taken_for_one() {
    let heir = |callers| {
        let (mut all, one): (_, Attendance) = (Callers::default(), Arc::new(|_| 1));
        for at in [WINDOW, WINDOW + LASTING] {
            all.complain(Complaint { follower: 2, callers, at });
        }
        all.heir(Some(&one), WINDOW + LASTING)
    };
    assert_eq!([Some(1), Some(2), None].map(heir), [None, Some(2), Some(2)]);
}
