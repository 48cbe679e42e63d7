//! The addresses that a search has asked for the way, though they are not known to be members.
//!
//! Any of them has the map, so those that have answered are asked again in turn, one at a time.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use super::MAP_POLL;

#[derive(Default)]
pub(super) struct Entrances {
    all: HashSet<String>,
    /// Those that were drawn from the whole cluster, and have yet to answer.
    detours: HashSet<String>,
    /// Those that wait for their turn.
    resting: VecDeque<String>,
    /// The search's age when the last turn began.
    polled: Option<Duration>,
}

impl Entrances {
    pub fn has(&self, addr: &str) -> bool {
        self.all.contains(addr)
    }

    pub fn enter(&mut self, addr: &str) {
        self.all.insert(addr.into());
    }

    /// The same for one that is not worth a second try.
    pub fn enter_once(&mut self, addr: &str) {
        self.enter(addr);
        self.detours.insert(addr.into());
    }

    /// Forgets `addr`, which has failed, if it had only one try. Says whether it had.
    pub fn forget_detour(&mut self, addr: &str) -> bool {
        self.detours.remove(addr) && self.all.remove(addr)
    }

    /// Forgets `addr`, which has turned out to be a member. Says whether it was resting.
    pub fn forget(&mut self, addr: &str) -> bool {
        self.all.remove(addr);
        self.detours.remove(addr);
        let place = self.resting.iter().position(|it| it == addr);
        place.and_then(|place| self.resting.remove(place)).is_some()
    }

    pub fn rest(&mut self, addr: String, age: Duration) {
        self.polled.get_or_insert(age);
        self.detours.remove(&addr);
        self.resting.push_back(addr);
    }

    /// The one whose turn has come.
    pub fn next_poll(&mut self, age: Duration) -> Option<String> {
        let polled = self.polled.as_mut().filter(|at| age >= **at + MAP_POLL)?;
        self.resting.pop_front().inspect(|_| *polled = age)
    }
}
