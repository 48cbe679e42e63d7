//! Where the keys that were written lately are in a log, by their hash.
//!
//! Most gets are of such keys, and the [order](super::order) takes ten cache misses to find one.
//! Here each write takes the slot of its key's hash, whatever was there. So a slot that leads to the
//! key that is sought has its newest version, and any other says nothing.

use std::num::NonZeroU64;

use super::log::{Log, Place};
use crate::Seq;
use crate::prefetch::prefetch;

/// It wants a slot for each write that its shard gets in so many commits of the store.
const COMMITS: Seq = 1 << 16;
/// It grows only while it has fewer than one for each so many bytes of log.
const LOG_BYTES: usize = 192;

/// Each slot has a place's bits flipped, so that being empty takes no more room.
#[derive(Default)]
pub(super) struct Latest(Vec<Option<NonZeroU64>>);

impl Latest {
    pub fn memory(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Notes some puts and deletes, which follow all before in `log`, each with its key's hash.
    pub fn add(&mut self, log: &Log, writes: &[(u32, Place)]) {
        let seq = |at: usize| log.seq(writes[at].1);
        let wanted = COMMITS * writes.len() as u64 / (1 + seq(writes.len() - 1) - seq(0));
        if self.0.is_empty() {
            self.0 = vec![None; 8];
        }
        while self.0.len() < (wanted as usize).min(log.memory() / LOG_BYTES) {
            // Each slot is repeated, so every key still finds what it had.
            self.0.extend_from_within(..);
        }
        for &(hash, place) in writes {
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
