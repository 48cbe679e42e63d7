//! A copy dates a commit from when it saves it. One that saves commits late takes their ages from its
//! leader, or keys would outlive their retention rules once it leads.

use std::time::Duration;

use shardroot_store::Bytes;

use super::Replica;
use crate::NodeId;
use crate::message::Verdict;

/// A follower that is never this far behind dates its commits well enough.
const LATE: Duration = Duration::from_secs(2);

/// The ages take a few kilobytes, so a follower gets them no more often than this.
const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ages {
    pub are_wanted: bool,
    /// The last time as of which it had saved all that was committed.
    current_as_of: Option<Duration>,
}

impl Ages {
    /// Notes that all that was committed `as_of` then has been saved by `now`.
    pub fn catch_up(&mut self, as_of: Duration, now: Duration) {
        self.are_wanted |= self.current_as_of.replace(as_of).is_none_or(|last| now > last + LATE);
    }
}

impl Replica {
    /// What to send with a beat for `id`. Only a log that has been compared is of the same history.
    pub(super) fn ages_for(&mut self, id: NodeId) -> Option<Bytes> {
        let (now, tracked) = (self.now, self.tracked(id)?);
        let are_wanted = tracked.flow.trailer.as_ref().is_some_and(|trailer| trailer.wants_ages);
        if !are_wanted || tracked.verdict != Verdict::Follow || now < tracked.ages_due {
            return None;
        }
        tracked.ages_due = now + GAP;
        Some(self.log().ages())
    }

    pub(super) fn adopt_ages(&mut self, ages: &[u8]) {
        if std::mem::take(&mut self.ages.are_wanted) {
            self.log().adopt_ages(ages);
        }
    }
}
