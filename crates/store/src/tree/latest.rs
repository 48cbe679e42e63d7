//! Where the keys that were written lately are in a log, by their hash.
//!
//! Most gets are of such keys, and the [order](super::order) takes ten cache misses to find one.
//! Here each write takes the slot of its key's hash, whatever was there. So a slot that leads to the
//! key that is sought has its newest version, and any other says nothing.

use std::num::NonZeroU64;

use super::log::{Log, Place};
use crate::prefetch::prefetch;

/// It has a slot for each so many bytes of log, or up to twice as many slots.
const LOG_BYTES: usize = 512;

/// Each slot has a place's bits flipped, so that being empty takes no more room.
#[derive(Default)]
pub(super) struct Latest(Vec<Option<NonZeroU64>>);

impl Latest {
    pub fn memory(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Notes puts and deletes that follow all before in `log`, each with its key's hash.
    pub fn add(&mut self, log: &Log, writes: impl Iterator<Item = (u32, Place)>) {
        if self.0.is_empty() {
            self.0 = vec![None; 8];
        }
        while self.0.len() * LOG_BYTES < log.memory() {
            // Each slot is repeated, so every key still finds what it had.
            self.0.extend_from_within(..);
        }
        for (hash, place) in writes {
            let at = self.slot(hash);
            self.0[at] = NonZeroU64::new(!u64::from(place));
        }
    }

    /// The last place that was added for some key, which may be the one with this `hash`.
    pub fn get(&self, hash: u32) -> Option<Place> {
        self.0.get(self.slot(hash))?.map(|slot| (!slot.get()).into())
    }

    pub fn prefetch(&self, hash: u32) {
        self.0.get(self.slot(hash)).inspect(|&slot| prefetch(slot));
    }

    fn slot(&self, hash: u32) -> usize {
        hash as usize & self.0.len().wrapping_sub(1)
    }
}
