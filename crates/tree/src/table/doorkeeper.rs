//! Keeps a data block out of the cache until it is read for the second time.
//!
//! Where tables are hundreds of times the cache, nearly no block is. To cache one costs a copy into
//! cold memory, and the eviction of another.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

/// It remembers about as many blocks as the cache would hold of these.
const BLOCK_BYTES: u64 = 16 << 10;

pub(super) struct Doorkeeper {
    /// Some bits of the hash of the last block that fell in each. Few stores ever need them.
    slots: OnceLock<Box<[AtomicU16]>>,
    len: u64,
}

impl Doorkeeper {
    /// For a cache of `capacity` bytes.
    pub fn new(capacity: u64) -> Self {
        Self { slots: OnceLock::new(), len: (capacity / BLOCK_BYTES).clamp(64, 1 << 24) }
    }

    /// Notes the block with this `hash`, and says whether it has come lately.
    pub fn admits(&self, hash: u64) -> bool {
        let slots = self.slots.get_or_init(|| (0..self.len).map(|_| 0.into()).collect());
        let (slot, tag) = (&slots[(((hash >> 32) * self.len) >> 32) as usize], hash as u16 | 1);
        slot.swap(tag, Relaxed) == tag
    }
}
