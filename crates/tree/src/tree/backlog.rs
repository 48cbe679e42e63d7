//! The puts and deletes of a log that have yet to be put in [order](super::order).
//!
//! To order one takes ten times as long as to hash its key, and only scans need that. A leader's
//! commits read keys but scan none, and after a restart they wait for every shard's log.
//!
//! Nor does a scan within one of a group's lanes, which can *sift* that lane's few keys out of here.

use std::collections::VecDeque;

use shardroot_types::stored::ends_of_pieces;

use super::log::Place;
use super::order::GROUP;
use crate::table::key_hash;

/// Puts and deletes in the log's order, each with its key's hash.
pub(super) type Group = [(u32, Place); GROUP];

/// The same for all keys of one lane, and seldom for two lanes.
pub(super) type Lane = u16;

/// That of every key that begins with `start`, if this takes in a lane's whole prefix.
pub(super) fn lane_of(start: &[u8]) -> Option<Lane> {
    ends_of_pieces(start).nth(2).map(|len| key_hash(&start[..len]) as Lane)
}

/// About how much more a key takes in order than here.
const ORDER_RESERVE: usize = 10;

/// The hashes lie apart, so that a search reads nothing else.
#[derive(Default)]
pub(super) struct Backlog {
    hashes: VecDeque<[u32; GROUP]>,
    lanes: VecDeque<[Lane; GROUP]>,
    places: VecDeque<[Place; GROUP]>,
}

impl Backlog {
    /// With room to put it in order, since a scan may need that once the logs can no longer shrink.
    pub fn memory(&self) -> usize {
        GROUP
            * (self.hashes.capacity() * size_of::<u32>()
                + self.lanes.capacity() * size_of::<Lane>()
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
        self.lanes.shrink_to_fit();
        self.places.shrink_to_fit();
    }

    pub fn push(&mut self, group: &Group, lanes: [Lane; GROUP]) {
        // An eighth more, where the usual would double it.
        if self.hashes.len() == self.hashes.capacity() {
            self.hashes.reserve_exact(self.hashes.len() / 8 + 1);
            self.lanes.reserve_exact(self.lanes.len() / 8 + 1);
            self.places.reserve_exact(self.places.len() / 8 + 1);
        }
        self.hashes.push_back(group.map(|(hash, _)| hash));
        self.lanes.push_back(lanes);
        self.places.push_back(group.map(|(_, place)| place));
    }

    /// Takes the oldest group.
    pub fn pop(&mut self) -> Option<Group> {
        let (hashes, places) = self.hashes.pop_front().zip(self.places.pop_front())?;
        self.lanes.pop_front();
        Some(std::array::from_fn(|at| (hashes[at], places[at])))
    }

    /// How many keys may be in `lane`.
    pub fn count(&self, lane: Lane) -> usize {
        let (early, late) = self.lanes.as_slices();
        let count =
            |lanes: &[Lane; GROUP]| lanes.iter().map(|&it| u16::from(it == lane)).sum::<u16>();
        early.iter().chain(late).map(|lanes| usize::from(count(lanes))).sum()
    }

    /// Appends the places of the keys that may be in `lane`, or with none of all, in the log's order.
    pub fn sift(&self, lane: Option<Lane>, found: &mut Vec<Place>) {
        let Some(lane) = lane else { return found.extend(self.places.iter().flatten()) };
        for (lanes, places) in self.lanes.iter().zip(&self.places).filter(|it| has(it.0, lane)) {
            let mut hits = (0..GROUP).fold(0, |hits, at| hits | u32::from(lanes[at] == lane) << at);
            while hits != 0 {
                found.push(places[hits.trailing_zeros() as usize]);
                hits &= hits - 1;
            }
        }
    }

    /// The places whose keys may have this `hash`, last first.
    pub fn with(&self, hash: u32) -> impl Iterator<Item = Place> {
        let groups = self.hashes.iter().zip(&self.places).rev();
        let likely = groups.filter(move |it| has(it.0, hash));
        let all = likely.flat_map(|(hashes, places)| hashes.iter().zip(places).rev());
        all.filter(move |it| *it.0 == hash).map(|it| *it.1)
    }
}

/// With no early exit, a group is compared in a few vectors.
fn has<T: Copy + PartialEq>(group: &[T; GROUP], sought: T) -> bool {
    group.iter().fold(false, |any, &it| any | (it == sought))
}
