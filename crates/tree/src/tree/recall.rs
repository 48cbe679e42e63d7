//! Remembers how old the answers to recent scans were, so that a repeat leaves older runs alone.
//!
//! The latest messages of a conversation lie in the newest runs, but no filter or index can say
//! that an older run has no later key, so a scan reads a block of each. Once one has, it knows that
//! every live key up to where it stopped has at least some version. That stays true whatever is
//! written, flushed or merged afterwards: later writes only go to later runs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::run::Run;
use crate::table::shared_prefix;
use crate::{Page, Scan, Seq};

/// How much of a key is kept, after the prefix that its scan's whole range shares.
const STOP_BYTES: usize = 27;
/// As a `stop_len`: the scan reached the end of its range.
const NO_STOP: u8 = u8::MAX;

const STRIPES: usize = 64;
const WAYS: usize = 4;

/// Facts by their question. It grows as it fills, and then the least recently used go.
pub(super) struct Recall {
    stripes: [Mutex<Vec<[Fact; WAYS]>>; STRIPES],
    most_sets: usize,
    bytes: AtomicU64,
}

/// A scan of one history of one shard.
pub(super) struct Question<'a> {
    scan: &'a Scan,
    /// The length of the prefix that all keys in its range share.
    shared: usize,
    /// A cryptographic hash, since two questions with one tag could give a wrong answer.
    pub tag: [u64; 2],
}

/// What one scan has shown: at every `seq` from `since` on, each live key between the scan's start
/// and `stop` has a version of at least `since - age`. Older runs have nothing for it.
#[derive(Clone, Copy, Default)]
pub(super) struct Fact {
    tag: [u64; 2],
    since: Seq,
    age: u32,
    stop_len: u8,
    stop: [u8; STOP_BYTES],
}

impl<'a> Question<'a> {
    /// `rollbacks` tells a shard's histories apart.
    pub fn of(scan: &'a Scan, rollbacks: u64) -> Self {
        let end = scan.end.as_deref().unwrap_or_default();
        let flags = u64::from(scan.reverse) << 1 | u64::from(scan.end.is_some());
        let shape = u64::from(scan.shard) << 32 | (scan.start.len() as u64) << 2 | flags;
        let hash = blake3::Hasher::new()
            .update([shape, scan.limit as u64, rollbacks].map(u64::to_le_bytes).as_flattened())
            .update(&scan.start)
            .update(end)
            .finalize();
        let tag = [0, 1].map(|at| u64::from_le_bytes(hash.as_bytes().as_chunks().0[at]));
        Self { scan, shared: shared_prefix(&scan.start, end), tag }
    }

    fn cut<'k>(&self, key: &'k [u8]) -> &'k [u8] {
        &key[self.shared..key.len().min(self.shared + STOP_BYTES)]
    }

    /// What `page` shows as of `at`, if the lowest version that its scan met was `oldest`.
    pub fn fact(&self, page: &Page, oldest: Option<Seq>, at: Seq) -> Option<Fact> {
        let age = (at - oldest.unwrap_or(at)).try_into().ok()?;
        let mut fact = Fact { tag: self.tag, since: at, age, stop_len: NO_STOP, ..Fact::default() };
        if let Some(stop) = page.cursor.as_deref().map(|key| self.cut(key)) {
            fact.stop[..stop.len()].copy_from_slice(stop);
            fact.stop_len = stop.len() as u8;
        }
        Some(fact)
    }
}

impl Fact {
    /// Those of `runs` that may hold a live key of its stretch.
    pub fn runs<'r>(&self, runs: &'r [Run]) -> &'r [Run] {
        &runs[..runs.partition_point(|run| run.seq >= self.since - Seq::from(self.age))]
    }

    /// Whether the scan that gave `page` stayed within its stretch.
    pub fn covers(&self, question: &Question<'_>, page: &Page) -> bool {
        let Some(stop) = self.stop.get(..self.stop_len.into()) else { return true };
        page.cursor.as_deref().map(|key| question.cut(key)).is_some_and(|reached| {
            // Keys that were cut short may differ after the cut.
            if reached == stop {
                stop.len() < STOP_BYTES
            } else {
                (reached > stop) == question.scan.reverse
            }
        })
    }
}

impl Recall {
    /// It will take at most `memory` bytes.
    pub fn new(memory: u64) -> Self {
        Self {
            stripes: std::array::from_fn(|_| Mutex::default()),
            most_sets: (memory as usize / STRIPES / size_of::<[Fact; WAYS]>()).max(1),
            bytes: 0.into(),
        }
    }

    /// Bytes in use.
    pub fn memory(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// What is known of `question` that holds as of `at`.
    pub fn get(&self, question: &Question<'_>, at: Seq) -> Option<Fact> {
        let sets = self.stripes[question.tag[0] as usize % STRIPES].lock();
        let set = sets.get(set_of(question.tag, sets.len()))?;
        set.iter().find(|fact| fact.tag == question.tag && fact.since <= at).copied()
    }

    pub fn learn(&self, fact: Fact) {
        let mut sets = self.stripes[fact.tag[0] as usize % STRIPES].lock();
        if sets.is_empty() || (place(&mut sets, fact) && self.is_crowded(&sets)) {
            let len = (2 * sets.len()).clamp(1, self.most_sets);
            let old = std::mem::replace(&mut *sets, vec![Default::default(); len]);
            self.bytes.fetch_add(((len - old.len()) * size_of::<[Fact; WAYS]>()) as u64, Relaxed);
            for fact in old.into_iter().flatten().filter(|old| old.since > 0).chain([fact]) {
                place(&mut sets, fact);
            }
        }
    }

    /// Whether a stripe can grow, and a sample of it is over half full.
    fn is_crowded(&self, sets: &[[Fact; WAYS]]) -> bool {
        let sample = sets[..sets.len().min(16)].as_flattened();
        let used = sample.iter().filter(|fact| fact.since > 0).count();
        sets.len() < self.most_sets && 2 * used > sample.len()
    }
}

fn set_of(tag: [u64; 2], sets: usize) -> usize {
    (((tag[1] >> 32) * sets as u64) >> 32) as usize
}

/// Stores `fact`, and says whether that pushed another question's out.
fn place(sets: &mut [[Fact; WAYS]], fact: Fact) -> bool {
    let set = &mut sets[set_of(fact.tag, sets.len())];
    let slot = set.iter_mut().min_by_key(|old| (old.tag != fact.tag, old.since));
    let old = std::mem::replace(slot.expect("a set has ways"), fact);
    old.tag != fact.tag && old.since > 0
}
