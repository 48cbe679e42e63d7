//! A copy dates a commit from when it saves it. One that saves commits late takes their ages from its
//! leader, or keys would outlive their retention rules once it leads. That may come first, so a
//! leader also takes them once from each follower.

use std::time::Duration;

use super::Replica;
use crate::NodeId;
use crate::message::{Dating, Verdict};

/// A follower that is never this far behind dates its commits well enough.
const LATE: Duration = Duration::from_secs(2);

/// The ages take a few kilobytes, so a follower gets them no more often than this.
const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Ages {
    pub are_wanted: bool,
    /// The leader wants them with the next echo.
    pub are_asked_for: bool,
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
    pub(super) fn dating_for(&mut self, id: NodeId) -> Option<Dating> {
        let (now, tracked) = (self.now, self.tracked(id)?);
        let are_wanted = tracked.flow.wants_ages;
        let wants_ages = !tracked.gave_ages;
        let is_due = tracked.verdict == Verdict::Follow && now >= tracked.ages_due;
        if !is_due || !(are_wanted || wants_ages) {
            return None;
        }
        tracked.ages_due = now + GAP;
        let ages = are_wanted.then(|| self.log().ages());
        Some(Dating { wants_ages, ages })
    }

    /// What to send with an echo.
    pub(super) fn dating_for_leader(&mut self) -> Dating {
        let ages = std::mem::take(&mut self.ages.are_asked_for).then(|| self.log().ages());
        Dating { wants_ages: self.ages.are_wanted, ages }
    }

    pub(super) fn take_leaders_ages(&mut self, dating: &Dating) {
        self.ages.are_asked_for = dating.wants_ages;
        if let Some(ages) = &dating.ages
            && std::mem::take(&mut self.ages.are_wanted)
        {
            self.log().adopt_ages(ages);
        }
    }

    pub(super) fn take_followers_ages(&mut self, id: NodeId, dating: &Dating) {
        let Some(tracked) = self.tracked(id) else { return };
        tracked.flow.wants_ages = dating.wants_ages;
        if let Some(ages) = &dating.ages
            && tracked.verdict == Verdict::Follow
        {
            tracked.gave_ages = true;
            self.log().adopt_ages(ages);
        }
    }
}
