//! A node of an [`Order`](super::order::Order): a sorted list that does not hold its keys.
//!
//! Each slot says only where its key parts from the one before, and with which byte. That is a
//! Patricia trie laid flat. A search follows those bytes to the key that starts most like the one
//! sought, and compares with that one alone. So it takes one look at a key, and a slot is twelve
//! bytes, however long the keys are and however much of them is alike.

use std::hint::select_unpredictable;

use crate::prefetch::prefetch;
use crate::table::shared_prefix;

/// A node's room grows by at most this many slots.
const GROWTH: usize = 16;

#[derive(Default)]
pub(super) struct Node {
    pub slots: Vec<Slot>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Slot {
    /// What the key can be found by.
    pub id: u64,
    /// It means nothing in a node's first slot.
    parting: Parting,
}

/// How many bytes a key shares with a lower one, and its next byte.
#[derive(Clone, Copy)]
struct Parting(u32);

/// Where a key belongs in a node.
pub(super) enum Spot {
    /// This slot has it.
    At(usize),
    Vacant(Vacancy),
}

pub(super) struct Vacancy {
    /// How many keys are lower.
    rank: usize,
    /// Between the key and the neighbour that starts most like it.
    parting: Parting,
    is_below_neighbour: bool,
}

impl Parting {
    fn new(shared: usize, byte: u8) -> Self {
        Self((shared as u32) << 8 | u32::from(byte))
    }

    fn byte(self) -> u8 {
        self.0 as u8
    }
}

impl Slot {
    /// How many bytes its key shares with the one before.
    pub fn shared(self) -> usize {
        self.parting.0 as usize >> 8
    }
}

impl Spot {
    /// How many keys are lower.
    pub fn rank(&self) -> usize {
        match *self {
            Spot::At(rank) | Spot::Vacant(Vacancy { rank, .. }) => rank,
        }
    }
}

impl Node {
    pub fn memory(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>()
    }

    pub fn prefetch(&self) {
        prefetch(&self.slots[..]);
    }

    /// A slot whose key shares at least as long a start with `key` as any other's does.
    pub fn nearest(&self, key: &[u8]) -> usize {
        // Once a branch of the trie is turned down, so is every higher parting until a lower one
        // comes: those lie within it, or are its later siblings.
        const NONE: u32 = u32::MAX;
        let (mut nearest, mut turned_down) = (0, NONE);
        for at in 1..self.slots.len() {
            let (shared, parting) = (self.slots[at].shared(), self.slots[at].parting);
            let fits = key.get(shared).is_some_and(|&own| own >= parting.byte());
            let verdict = select_unpredictable(fits, NONE, parting.0);
            turned_down = select_unpredictable(parting.0 < turned_down, verdict, turned_down);
            nearest = select_unpredictable(turned_down == NONE, at, nearest);
        }
        nearest
    }

    pub fn find<'k>(&self, key: &[u8], key_of: impl FnOnce(u64) -> &'k [u8]) -> Spot {
        self.find_from(self.nearest(key), key, key_of)
    }

    /// As [`find`](Self::find), given that the [`nearest`](Self::nearest) slot is `at`.
    pub fn find_from<'k>(
        &self,
        at: usize,
        key: &[u8],
        key_of: impl FnOnce(u64) -> &'k [u8],
    ) -> Spot {
        let Some(nearest) = self.slots.get(at).map(|slot| key_of(slot.id)) else {
            return Spot::Vacant(Vacancy {
                rank: 0,
                parting: Parting(0),
                is_below_neighbour: false,
            });
        };
        let shared = shared_prefix(key, nearest);
        let Some(&byte) = key.get(shared).max(nearest.get(shared)) else { return Spot::At(at) };
        // It goes to one side of all the keys that are more like the nearest than it is.
        let is_alike = |slot: &&Slot| slot.shared() > shared;
        let is_below_neighbour = key.get(shared) != Some(&byte);
        let rank = match is_below_neighbour {
            true => at - self.slots[1..=at].iter().rev().take_while(is_alike).count(),
            false => at + 1 + self.slots[at + 1..].iter().take_while(is_alike).count(),
        };
        Spot::Vacant(Vacancy { rank, parting: Parting::new(shared, byte), is_below_neighbour })
    }

    pub fn insert(&mut self, Vacancy { rank, parting, is_below_neighbour }: Vacancy, id: u64) {
        if self.slots.len() == self.slots.capacity() {
            self.slots.reserve_exact(self.slots.len().clamp(2, GROWTH));
        }
        let mut slot = Slot { id, parting };
        if is_below_neighbour {
            // It parts from the lower key just as its neighbour did.
            (slot.parting, self.slots[rank].parting) = (self.slots[rank].parting, parting);
        }
        self.slots.insert(rank, slot);
    }

    /// Takes away the upper half. Both are left with `room` for so many slots.
    pub fn split(&mut self, room: usize) -> Node {
        let mut upper = Node { slots: Vec::with_capacity(room) };
        upper.slots.extend(self.slots.drain(self.slots.len() / 2..));
        self.slots.shrink_to(room);
        upper
    }
}
