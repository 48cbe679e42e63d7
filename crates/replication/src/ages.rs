//! A copy dates a commit from when it saves it. One that saves commits late takes their ages from its
//! leader, or keys would outlive their retention rules once it leads. That may come first, so a
//! leader also takes them once from each follower.

use std::time::Duration;

use shardroot_store::ReplicaLog;

use crate::message::Dating;

/// A follower that is never this far behind dates its commits well enough.
const LATE: Duration = Duration::from_secs(2);

/// The ages take a few kilobytes, so a follower gets them no more often than this.
const GAP: Duration = Duration::from_secs(1);

/// A follower's side.
#[derive(Default)]
pub(crate) struct Ages {
    are_wanted: bool,
    /// The leader wants them with the next echo.
    are_asked_for: bool,
    /// The last time as of which it had saved all that was committed.
    current_as_of: Option<Duration>,
}

impl Ages {
    /// Notes that all that was committed `as_of` then has been saved by `now`.
    pub fn catch_up(&mut self, as_of: Duration, now: Duration) {
        self.are_wanted |= self.current_as_of.replace(as_of).is_none_or(|last| now > last + LATE);
    }

    /// What to send with an echo.
    pub fn dating(&mut self, log: &ReplicaLog) -> Dating {
        let ages = std::mem::take(&mut self.are_asked_for).then(|| log.ages());
        Dating { wants_ages: self.are_wanted, ages }
    }

    pub fn hear(&mut self, log: &ReplicaLog, dating: &Dating) {
        self.are_asked_for = dating.wants_ages;
        if let Some(ages) = &dating.ages
            && std::mem::take(&mut self.are_wanted)
        {
            log.adopt_ages(ages);
        }
    }
}

/// A leader's side, with one follower. Only a log that has been compared is of the same history.
#[derive(Default)]
pub(crate) struct Exchange {
    are_wanted: bool,
    /// It is sent none before this.
    due: Duration,
    /// It has given its own.
    pub has_given: bool,
}

impl Exchange {
    /// What to send with a beat.
    pub fn dating(&mut self, log: &ReplicaLog, is_compared: bool, now: Duration) -> Dating {
        let wants_ages = !self.has_given;
        if !is_compared || now < self.due || !(self.are_wanted || wants_ages) {
            return Dating::default();
        }
        self.due = now + GAP;
        Dating { wants_ages, ages: self.are_wanted.then(|| log.ages()) }
    }

    pub fn hear(&mut self, log: &ReplicaLog, is_compared: bool, dating: &Dating) {
        self.are_wanted = dating.wants_ages;
        if let Some(ages) = dating.ages.as_ref().filter(|_| is_compared) {
            self.has_given = true;
            log.adopt_ages(ages);
        }
    }
}
