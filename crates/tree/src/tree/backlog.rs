//! The puts and deletes of a log that was loaded, until they are in [order](super::order).
//!
//! To order one takes ten times as long as to hash its key. After a restart, commits that read keys
//! wait for every shard's log, and a search through a log's hashes is all that they need.

use std::collections::VecDeque;

use super::log::Place;
use super::order::GROUP;

/// Puts and deletes in the log's order, each with its key's hash.
pub(super) type Group = [(u32, Place); GROUP];

/// The hashes lie apart, so that a search reads nothing else.
#[derive(Default)]
pub(super) struct Backlog {
    hashes: VecDeque<[u32; GROUP]>,
    places: VecDeque<[Place; GROUP]>,
}

impl Backlog {
    pub fn memory(&self) -> usize {
        GROUP
            * (self.hashes.capacity() * size_of::<u32>()
                + self.places.capacity() * size_of::<Place>())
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
