//! A map from hashes to three bytes that does not store its hashes, and so takes 3.2 bytes for each.
//!
//! It is a *ribbon* (Dillinger and Walzer, 2021). A hash picks some of 64 neighbouring cells, and its
//! value is their XOR. A hash that was never put in gets a random value.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::prefetch::prefetch;

const CELL: usize = 3;
const WIDTH: usize = u64::BITS as usize;

/// The cells, of which there is at least one.
#[derive(Clone)]
pub(super) struct Ribbon(Bytes);

/// The first cell that `hash` picks out of so many `cells`, and a bit for each from there on.
fn picks(hash: u64, cells: usize) -> (usize, u64) {
    let (mixed, width) = (xxh3_128_with_seed(&hash.to_le_bytes(), cells as u64), cells.min(WIDTH));
    let first = ((mixed >> 64) * (cells - width + 1) as u128) >> 64;
    (first as usize, mixed as u64 >> (WIDTH - width) | 1)
}

/// The XOR of what `cell` gives for each of the set `bits`.
fn sum(mut bits: u64, cell: impl Fn(usize) -> u32) -> u32 {
    let mut sum = 0;
    while bits != 0 {
        sum ^= cell(bits.trailing_zeros() as usize);
        bits &= bits - 1;
    }
    sum
}

/// Cells in which each of `pairs` finds its value, if there are such. The hashes are distinct.
fn solve(pairs: &[(u64, u32)], count: usize) -> Option<Vec<u32>> {
    let (mut rows, mut cells) = (vec![0u64; count], vec![0u32; count]);
    for &(hash, mut value) in pairs {
        let (mut at, mut bits) = picks(hash, count);
        while rows[at] != 0 {
            (bits, value) = (Some(bits ^ rows[at]).filter(|&it| it != 0)?, value ^ cells[at]);
            at += bits.trailing_zeros() as usize;
            bits >>= bits.trailing_zeros();
        }
        (rows[at], cells[at]) = (bits, value);
    }
    for at in (0..count).rev() {
        cells[at] ^= sum(rows[at] & !1, |bit| cells[at + bit]);
    }
    Some(cells)
}

impl Ribbon {
    /// Appends the ribbon of `pairs`, whose hashes are distinct and whose values are under 2^24.
    pub fn encode(pairs: &[(u64, u32)], out: &mut Vec<u8>) {
        let len = pairs.len();
        let mut counts = (4..).map(|tries| len + tries * (len / 64 + 1));
        let cells = counts.find_map(|count| solve(pairs, count)).expect("it has no end");
        cells.iter().for_each(|cell| out.extend_from_slice(&cell.to_le_bytes()[..CELL]));
    }

    pub fn parse(bytes: Bytes) -> Option<Self> {
        (bytes.len() >= CELL).then_some(Self(bytes))
    }

    pub fn memory(&self) -> usize {
        self.0.len()
    }

    fn picked(&self, hash: u64) -> (&[[u8; CELL]], u64) {
        let cells = self.0.as_chunks().0;
        let (first, bits) = picks(hash, cells.len());
        (&cells[first..cells.len().min(first + WIDTH)], bits)
    }

    pub fn prefetch(&self, hash: u64) {
        prefetch(self.picked(hash).0);
    }

    pub fn get(&self, hash: u64) -> u32 {
        let (cells, bits) = self.picked(hash);
        sum(bits, |at| u32::from_le_bytes([cells[at][0], cells[at][1], cells[at][2], 0]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_hash_finds_its_value_in_little_more_than_three_bytes() {
        let mut rng = fastrand::Rng::with_seed(1);
        for len in (0..200).chain([2000, 8000, 65_536]) {
            let pairs = Vec::from_iter((0..len).map(|_| (rng.u64(..), rng.u32(..1 << 24))));
            let mut bytes = Vec::new();
            Ribbon::encode(&pairs, &mut bytes);
            assert!(bytes.len() < len * 7 / 2 + 32, "{len}: {}", bytes.len());
            let ribbon = Ribbon::parse(bytes.into()).unwrap();
            assert!(pairs.iter().all(|&(hash, value)| ribbon.get(hash) == value));
        }
    }
}
