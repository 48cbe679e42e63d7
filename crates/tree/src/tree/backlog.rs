//! The puts and deletes of a log that have yet to be put in [order](super::order).
//!
//! To order one takes ten times as long as to hash its key, and only scans need that. A leader's
//! commits read keys but scan none, and after a restart they wait for every shard's log.

use std::collections::VecDeque;

use super::log::Place;
use super::order::GROUP;

/// Puts and deletes in the log's order, each with its key's hash.
pub(super) type Group = [(u32, Place); GROUP];

/// About how much more a key takes in order than here.
const ORDER_RESERVE: usize = 12;

/// The hashes lie apart, so that a search reads nothing else.
#[derive(Default)]
pub(super) struct Backlog {
    hashes: VecDeque<[u32; GROUP]>,
    places: VecDeque<[Place; GROUP]>,
}

impl Backlog {
    /// With room to put it in order, since a scan may need that once the logs can no longer shrink.
    pub fn memory(&self) -> usize {
        GROUP
            * (self.hashes.capacity() * size_of::<u32>()
                + self.places.capacity() * size_of::<Place>()
                + self.groups() * ORDER_RESERVE)
    }

    pub fn groups(&self) -> usize {
        self.hashes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn shrink_to_fit(&mut self) {
        self.hashes.shrink_to_fit();
        self.places.shrink_to_fit();
    }

    pub fn push(&mut self, group: &Group) {
        // An eighth more, where the usual would double it.
        if self.hashes.len() == self.hashes.capacity() {
            self.hashes.reserve_exact(self.hashes.len() / 8 + 1);
            self.places.reserve_exact(self.places.len() / 8 + 1);
        }
        self.hashes.push_back(group.map(|(hash, _)| hash));
        self.places.push_back(group.map(|(_, place)| place));
    }

    /// Takes the oldest group.
    pub fn pop(&mut self) -> Option<Group> {
        let (hashes, places) = self.hashes.pop_front().zip(self.places.pop_front())?;
        Some(std::array::from_fn(|at| (hashes[at], places[at])))
    }

    /// All places, in the log's order.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.places.iter().flatten().copied()
    }

    /// The places whose keys may have this `hash`, last first.
    pub fn with(&self, hash: u32) -> impl Iterator<Item = Place> {
        let groups = self.hashes.iter().zip(&self.places).rev();
        // With no early exit, a group is compared in a few vectors.
        let likely =
            groups.filter(move |it| it.0.iter().fold(false, |any, &it| any | (it == hash)));
        let all = likely.flat_map(|(hashes, places)| hashes.iter().zip(places).rev());
        all.filter(move |it| *it.0 == hash).map(|it| *it.1)
    }
}
