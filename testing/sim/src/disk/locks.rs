//! One file's byte-range locks, as Linux keeps them for open file descriptions.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use shardroot_store::disk::Lock;

/// Each handle's locks. Touching ranges of one kind merge, as they do in the kernel.
#[derive(Clone, Default)]
pub(super) struct Locks(BTreeMap<u64, RangeMap<u64, Lock>>);

impl Locks {
    pub fn try_lock(&mut self, handle: u64, lock: Lock, range: Range<u64>) -> bool {
        if self.blocker(handle, lock, &range).is_some() {
            return false;
        }
        let held = self.0.entry(handle).or_default();
        match lock {
            Lock::None => held.remove(range),
            _ => held.insert(range, lock),
        }
        true
    }

    /// Where another handle's lock starts that keeps `handle` from taking `lock` on `range`.
    pub fn blocker(&self, handle: u64, lock: Lock, range: &Range<u64>) -> Option<u64> {
        assert!(!range.is_empty() && range.end <= 1 << 63, "the kernel cannot lock {range:?}");
        let others = self.0.iter().filter(|&(&owner, _)| owner != handle && lock != Lock::None);
        others
            .flat_map(|(_, held)| held.overlapping(range))
            .find(|&(_, &held)| held == Lock::Exclusive || lock == Lock::Exclusive)
            .map(|(range, _)| range.start)
    }

    pub fn release(&mut self, handle: u64) {
        self.0.remove(&handle);
    }
}
