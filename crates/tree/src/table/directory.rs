//! Says in three bytes what a table holds of each *owner*: a prefix that ids follow, such as `c/81/m/`.
//!
//! - Whether it has any key of the owner, so that a scan passes over the tables that have none.
//! - A *stretch* of counted ids, so that a get finds their table with no filter of each key.
//! - Whether the owner's keys *follow* all those in older runs, so that a scan of the latest leaves
//!   those runs alone.
//!
//! An owner that is listed gets its own entry back. One in 256 of the others gets a random one, so
//! an entry says nothing of older runs until a key of its owner has been seen.

mod builder;

pub(super) use builder::Builder;
pub use builder::IsAboveOlder;

use super::ribbon::Ribbon;

/// The bits of an entry's `first`. Stretches so far apart are taken for one another.
const FIRST_BITS: u32 = 10;

/// For each class of stretch, the power of two that it is shorter than. Class 0 is no stretch, and
/// the last is any.
const LENGTH_BITS: [u32; 16] = [0, 1, 2, 3, 4, 5, 6, 7, 9, 11, 13, 15, 17, 19, 21, 64];
const ANY: u32 = 15;

/// A stretch is measured in units of which it has at most 2 to this power.
const UNITS_BITS: u32 = 6;

/// What a table holds of one owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    class: u32,
    /// The low bits of the stretch's first unit.
    first: u32,
    /// Whether it has keys that are neither in the stretch nor in a band.
    pub has_strays: bool,
    /// Whether older runs have no live key of the owner from this table's lowest on.
    pub follows: bool,
}

/// The entries of a table's owners, by their [hashes](super::key_hash).
#[derive(Clone)]
pub(super) struct Directory(pub Ribbon);

/// What `id` counts as, if it is decimal. It wraps, which can only break a stretch.
pub(super) fn number(id: &[u8]) -> Option<u64> {
    id.iter().try_fold(0u64, |sum, byte| {
        Some(sum.wrapping_mul(10).wrapping_add(char::from(*byte).to_digit(10)?.into()))
    })
}

fn fingerprint(owner: u64) -> u32 {
    (owner >> 56) as u32
}

impl Entry {
    /// It rules nothing out.
    const UNKNOWN: Self = Self { class: ANY, first: 0, has_strays: true, follows: false };

    fn of_stretch(first: u64, last: u64) -> Self {
        let needed = u64::BITS - (last - first).leading_zeros();
        let class = LENGTH_BITS.partition_point(|&bits| bits < needed.max(1)) as u32;
        let entry = Self { class, ..Self::default() };
        Self { first: entry.unit(first), ..entry }
    }

    fn unit(self, number: u64) -> u32 {
        let shift = LENGTH_BITS[self.class as usize].saturating_sub(UNITS_BITS);
        (number >> shift) as u32 % (1 << FIRST_BITS)
    }

    /// Whether it has any key that is in no band.
    pub fn is_unbanded(self) -> bool {
        self.has_strays || self.class > 0
    }

    /// False if its stretch does not have that `number`.
    pub fn may_count(self, number: u64) -> bool {
        let units = 1 << LENGTH_BITS[self.class as usize].min(UNITS_BITS);
        let into = self.unit(number).wrapping_sub(self.first) % (1 << FIRST_BITS);
        self.class == ANY || (self.class > 0 && into <= units)
    }

    fn pack(self, owner: u64) -> u32 {
        let flags = u32::from(self.follows) << 1 | u32::from(self.has_strays);
        fingerprint(owner) << 16 | flags << 14 | self.class << FIRST_BITS | self.first
    }
}

impl Directory {
    /// `None` if the table has no key of the `owner`.
    pub fn get(&self, owner: u64) -> Option<Entry> {
        let packed = self.0.get(owner);
        (packed >> 16 == fingerprint(owner)).then_some(Entry {
            class: packed >> FIRST_BITS & ANY,
            first: packed % (1 << FIRST_BITS),
            has_strays: packed >> 14 & 1 == 1,
            follows: packed >> 15 & 1 == 1,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_has_all_its_numbers_and_few_earlier_ones() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let first = rng.u64(1 << 30..u64::MAX - (1 << 30)) >> rng.u32(..4);
            let len = rng.u64(..1 << 24) >> rng.u32(..24);
            let entry = Entry::of_stretch(first, first + len);
            let inside = [0, rng.u64(..=len), len];
            assert!(inside.iter().all(|at| entry.may_count(first + at)), "{first} {len}");
            let earlier = first - rng.u64(len / 16 + 1..=8 * len + 1);
            assert!(entry.class == ANY || !entry.may_count(earlier), "{first} {len}");
        }
    }
}
