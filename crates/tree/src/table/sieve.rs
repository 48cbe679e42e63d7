//! Rules a key, a conversation or a range delete out of a small run, with one look at memory.
//!
//! Where ids do not rise, a read visits every run, and the way to a table's own filter is a dozen
//! cache misses. That filter also says nothing to a scan. So a flush or a small merge leaves a Bloom
//! filter in its [run](crate::tree::Run). It is never stored: without one, reads take the long way.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use super::pins::Allowance;
use super::{Ranges, Span, Stems, TableMeta, key_hash};
use crate::prefetch::prefetch;

/// Each hash sets one bit in every word of one line. With this many, one in 200 others passes.
type Line = [u16; 8];
const HASHES_PER_LINE: usize = 9;

/// A table with more has no sieve. Nor has one that would take over this share of the room that is left.
const MOST_HASHES: usize = 1 << 18;
const SHARE: u64 = 8;

/// The starts of keys are cut to a multiple of this many bytes.
const STEP: usize = 4;

/// A filter of one table's keys, and of their starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sieve {
    lines: Arc<[Line]>,
    /// Bit `n` says that it has the first `n` steps of every key that is so long.
    starts: u32,
    deletes: Option<Arc<Stems>>,
}

/// What a store's sieves share.
pub struct Sieves {
    pub(super) allowance: Allowance,
    /// The steps in the prefixes of a few recent scans.
    scanned: [AtomicU8; 3],
}

/// The hashes of a table that is being written.
pub struct SieveBuilder<'a> {
    sieves: &'a Sieves,
    starts: u32,
    hashes: Vec<u64>,
    most: usize,
}

fn bits(hash: u64) -> Line {
    std::array::from_fn(|word| 1 << (hash >> (4 * word) & 15))
}

fn line_of(hash: u64, lines: usize) -> usize {
    (((hash >> 32) * lines as u64) >> 32) as usize
}

/// The bits of the starts that fit in `len` bytes.
fn starts_within(len: usize) -> u32 {
    u32::MAX >> (31 - (len / STEP).min(31))
}

impl Sieve {
    /// Prefetches what [`may_have`](Self::may_have) looks at.
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.lines[line_of(hash, self.lines.len())]);
    }

    /// False if the table has no key with this [`key_hash`], nor one with this [`start`](Self::start).
    pub fn may_have(&self, hash: u64) -> bool {
        let line = self.lines[line_of(hash, self.lines.len())];
        line.iter().zip(bits(hash)).fold(0, |lacking, (word, bit)| lacking | bit & !word) == 0
    }

    /// The hash that it has if any key starts with `prefix`, if there is such a hash.
    pub fn start(&self, prefix: &[u8]) -> Option<u64> {
        let steps = (self.starts & starts_within(prefix.len())).checked_ilog2()?;
        Some(key_hash(&prefix[..steps as usize * STEP]))
    }

    /// False if no range delete of the table holds `key`.
    pub fn may_delete(&self, key: &[u8]) -> bool {
        self.deletes.as_ref().is_some_and(|stems| stems.may_hold(key))
    }

    /// False if none overlaps `span`.
    pub fn may_delete_in(&self, span: &Span) -> bool {
        self.deletes.as_ref().is_some_and(|stems| stems.may_touch(span))
    }

    /// Prefetches the first step of either.
    pub fn prefetch_deletes(&self) {
        self.deletes.as_deref().inspect(|&stems| prefetch(stems));
    }

    pub(super) fn memory(&self) -> u64 {
        let deletes = self.deletes.as_ref().map_or(0, |it| size_of::<Stems>() + it.memory());
        (size_of_val(&*self.lines) + deletes) as u64
    }
}

impl Sieves {
    pub(super) fn new(memory: u64) -> Self {
        Self { allowance: Allowance::new(memory), scanned: Default::default() }
    }

    /// Has later sieves serve scans whose prefixes are as long as this one.
    pub fn note_scan(&self, prefix: &[u8]) {
        let steps = starts_within(prefix.len()).ilog2() as u8;
        let slot = &self.scanned[key_hash(prefix) as usize % self.scanned.len()];
        // It changes seldom, since every core reads it.
        if steps > 0 && slot.load(Relaxed) != steps {
            slot.store(steps, Relaxed);
        }
    }

    /// Begins a table's.
    pub fn builder(&self) -> SieveBuilder<'_> {
        let starts = self.scanned.iter().fold(0, |all, steps| all | 1 << steps.load(Relaxed)) & !1;
        let lines = (self.allowance.left() / SHARE) as usize / size_of::<Line>();
        let most = lines.saturating_mul(HASHES_PER_LINE).min(MOST_HASHES);
        SieveBuilder { sieves: self, starts, hashes: Vec::new(), most }
    }
}

impl SieveBuilder<'_> {
    /// Adds a key that has `shared` bytes in common with the last. False once there are too many.
    pub(super) fn add(&mut self, key: &[u8], shared: usize) -> bool {
        self.hashes.push(key_hash(key));
        let mut new =
            self.starts & starts_within(key.len().saturating_sub(1)) & !starts_within(shared);
        while new != 0 {
            self.hashes.push(key_hash(&key[..new.trailing_zeros() as usize * STEP]));
            new &= new - 1;
        }
        self.hashes.len() <= self.most
    }

    /// Leaves the sieve with `table`, which deletes those `ranges`.
    pub(super) fn finish(self, table: &TableMeta, ranges: &Ranges) {
        let count = self.hashes.len() / HASHES_PER_LINE + 1;
        let mut lines = vec![Line::default(); count];
        for hash in self.hashes {
            let words = lines[line_of(hash, count)].iter_mut();
            words.zip(bits(hash)).for_each(|(word, bit)| *word |= bit);
        }
        let deletes = table.has_ranges.then(|| Arc::new(ranges.stems()));
        let sieve = Sieve { lines: lines.into(), starts: self.starts, deletes };
        table.pins.offer_sieve(sieve, &self.sieves.allowance);
    }
}
