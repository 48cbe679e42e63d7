//! Where a log's keys are, by their hash.
//!
//! The [order](super::order) takes ten cache misses to find a key, or to show that the log lacks it.
//! This takes one. Each write takes the slot of its key's *tag*, whichever key had it. So a slot that
//! leads to the key that is sought has its newest version, and a tag with no slot has no key.

use super::log::Place;
use crate::prefetch::prefetch;

/// A slot has a tag above a [short](Place::short) place, or is this.
const EMPTY: u64 = u64::MAX;
const PLACE: u64 = (1 << Place::SHORT_BITS) - 1;

/// It grows by half once it has a tag for so many in four slots.
const FULL_QUARTERS: usize = 3;
const LEAST_SLOTS: usize = 64;
/// To grow takes about a millisecond at this size, and commits wait for that.
const MOST_SLOTS: usize = if cfg!(test) { 256 } else { 1 << 18 };
/// No tag lies further than this from its own slot, even if keys were chosen for their hashes.
const FURTHEST: usize = if cfg!(test) { 32 } else { 1024 };

#[derive(Default)]
pub(super) struct Latest {
    slots: Vec<u64>,
    tags: u32,
    /// Whether some tag has found no room.
    is_partial: bool,
}

/// What is known of a key.
pub(super) enum Hint {
    Absent,
    /// The last write with its tag, which may be another key's.
    At(Place),
    Unknown,
}

fn tag_of(hash: u32) -> u64 {
    (u64::from(hash) << 32 & !PLACE).min(!PLACE << 1)
}

impl Latest {
    pub fn memory(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Notes some puts and deletes, which follow all before in their log, each with its key's hash.
    pub fn add(&mut self, writes: &[(u32, Place)]) {
        for &(hash, place) in writes {
            if self.is_full() && self.slots.len() < MOST_SLOTS {
                let slots = vec![EMPTY; (self.slots.len() / 2 * 3).max(LEAST_SLOTS)];
                let old = std::mem::replace(self, Self { slots, tags: 0, ..*self });
                old.slots.into_iter().filter(|&it| it != EMPTY).for_each(|it| self.put(it));
            }
            self.put(tag_of(hash) | place.short().unwrap_or(PLACE));
        }
    }

    pub fn get(&self, hash: u32) -> Hint {
        match self.find(tag_of(hash)).map_or(EMPTY, |at| self.slots[at]) {
            EMPTY if !self.is_partial => Hint::Absent,
            slot if slot & PLACE == PLACE => Hint::Unknown,
            slot => Hint::At(Place::from_short(slot & PLACE)),
        }
    }

    pub fn prefetch(&self, hash: u32) {
        self.slots.get(self.home(tag_of(hash))).inspect(|&slot| prefetch(slot));
    }

    fn is_full(&self) -> bool {
        4 * self.tags as usize >= FULL_QUARTERS * self.slots.len()
    }

    fn put(&mut self, slot: u64) {
        match self.find(slot & !PLACE) {
            Some(at) if self.slots[at] != EMPTY => self.slots[at] = slot,
            Some(at) if !self.is_full() => (self.slots[at], self.tags) = (slot, self.tags + 1),
            _ => self.is_partial = true,
        }
    }

    fn home(&self, tag: u64) -> usize {
        (((tag >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    /// The slot that has `tag`, or else the empty one where it belongs.
    fn find(&self, tag: u64) -> Option<usize> {
        let mut at = self.home(tag);
        for _ in 0..FURTHEST {
            let slot = *self.slots.get(at)?;
            if slot == EMPTY || slot & !PLACE == tag {
                return Some(at);
            }
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_hint_is_never_wrong_however_the_hashes_crowd() {
        for (seed, mask) in [u32::MAX, 0x3fff, 0xf000_00ff].into_iter().enumerate() {
            let mut rng = fastrand::Rng::with_seed(seed as u64);
            let (mut latest, mut last) = (Latest::default(), BTreeMap::new());
            for count in 0..600 {
                let hash = !(rng.u32(..) & mask);
                let is_long = count % 7 == 6;
                let place = if is_long { u64::MAX.into() } else { Place::from_short(count << 9) };
                latest.add(&[(hash, place)]);
                last.insert(tag_of(hash), (hash, place, is_long));
                for &(hash, place, is_long) in last.values() {
                    match latest.get(hash) {
                        Hint::At(found) => assert_eq!(found, place),
                        Hint::Unknown => assert!(is_long || last.len() > FURTHEST),
                        Hint::Absent => panic!("{hash:x} is lost after {count}"),
                    }
                }
                assert!(last.len() > FURTHEST || matches!(latest.get(0), Hint::Absent));
            }
        }
    }
}
