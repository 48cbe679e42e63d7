//! Which groups take most of a crowded node. It is taken only while work has to wait.
//!
//! A *hog* has asked for a quarter of all, for a second, beside groups that ask for far less. So
//! neither a burst nor a stall makes one, and nor does a load of equal groups.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

/// A group's name, hashed.
pub(super) type GroupId = u64;

const PERIOD: Duration = Duration::from_millis(250);
/// For so many periods in a row, a hog has asked for one part in [`HOG`] of all.
const SUSTAINED: u32 = 4;
const HOG: u64 = 4;
/// A light group asks for less than one part in this.
const LIGHT: u64 = 16;
/// A node is crowded while one part in this of what it is asked for has to wait. Refusals end the
/// waiting, so beside a hog a smaller part is enough.
const CROWDED: u64 = 4;
const STILL_CROWDED: u64 = 16;

pub(super) struct Census {
    began: Instant,
    asked: HashMap<GroupId, u64>,
    held_back: u64,
    /// The last period's groups that were not light, and for how many each has asked as a hog does.
    heavy: Vec<(GroupId, u32)>,
}

impl Census {
    pub fn new(began: Instant) -> Self {
        Self { began, asked: HashMap::default(), held_back: 0, heavy: Vec::new() }
    }

    pub fn count(&mut self, group: GroupId, cost: u64) {
        *self.asked.entry(group).or_default() += cost;
    }

    pub fn hold_back(&mut self, cost: u64) {
        self.held_back += cost;
    }

    pub fn hogs(&self) -> impl Iterator<Item = GroupId> {
        self.heavy.iter().filter(|(_, periods)| *periods >= SUSTAINED).map(|&(group, _)| group)
    }

    pub fn is_light(&self, group: GroupId) -> bool {
        self.periods_of(group).is_none()
    }

    fn periods_of(&self, group: GroupId) -> Option<u32> {
        self.heavy.iter().find(|(heavy, _)| *heavy == group).map(|&(_, periods)| periods)
    }

    /// What it is at `now`, unless the node is no longer crowded.
    pub fn at(self, now: Instant) -> Option<Self> {
        if now < self.began + PERIOD {
            return Some(self);
        }
        let total: u64 = self.asked.values().sum();
        let has_light = self.asked.values().any(|cost| cost * LIGHT < total);
        let heavy = self.asked.iter().filter(|&(_, cost)| cost * LIGHT >= total);
        let heavy = heavy.map(|(&group, cost)| match has_light && cost * HOG >= total {
            true => (group, self.periods_of(group).unwrap_or(0).saturating_add(1)),
            false => (group, 0),
        });
        let part = if self.hogs().next().is_some() { STILL_CROWDED } else { CROWDED };
        // A stalled store is sent nothing, since each stream waits with one message.
        let is_crowded = now < self.began + 2 * PERIOD && self.held_back * part > total;
        is_crowded.then(|| Self { heavy: heavy.collect(), ..Self::new(now) })
    }
}
