//! A sorted list of keys and payloads: the body of data, index and top blocks.
//!
//! ```text
//! block = prefix (suffix_length:varint suffix payload)* start:u16* count:u16
//! ```
//!
//! Only the prefix that all the keys share is taken out. Unlike prefixes shared between neighbours,
//! that leaves every entry readable by itself, so a search decodes nothing that it passes over and
//! a reverse scan costs the same as a forward one.

use std::hint::black_box;
use std::ops::Range;

use bytes::Bytes;

use super::Edge;
use crate::format::entry::{put_bytes, take_bytes};
use crate::prefetch::prefetch;

/// A builder that has passed this size must take no more entries: their starts would not fit.
pub(super) const LIMIT: usize = 60 << 10;

/// The entries that a search looks at in one step.
const FAN_OUT: usize = 15;

/// A block in memory. Malformed entries read as empty ones.
#[derive(Clone, Default)]
pub(super) struct Block {
    bytes: Bytes,
    count: usize,
}

#[derive(Default)]
pub(super) struct Builder {
    /// Whole keys, each followed by its payload.
    bytes: Vec<u8>,
    /// Where each key lies in `bytes`.
    keys: Vec<Range<usize>>,
}

/// How many leading bytes two keys have in common.
pub fn shared_prefix(left: &[u8], right: &[u8]) -> usize {
    let mut shared = 0;
    for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        match u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right) {
            0 => shared += 8,
            differing => return shared + differing.trailing_zeros() as usize / 8,
        }
    }
    let rest = left[shared..].iter().zip(&right[shared..]);
    shared + rest.take_while(|(left, right)| left == right).count()
}

impl Block {
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let count = usize::from(u16::from_le_bytes(*bytes.last_chunk()?));
        (2 * count + 2 <= bytes.len()).then_some(Self { bytes, count })
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The entries' bytes, and where each starts.
    fn split(&self) -> (&[u8], &[[u8; 2]]) {
        let (body, starts) = self.bytes.split_at(self.bytes.len() - 2 * self.count - 2);
        (body, &starts.as_chunks().0[..self.count])
    }

    /// A copy in which payloads that are too large to share a block are empty, unless it is malformed.
    pub fn without_large(&self) -> Option<Self> {
        let (mut builder, mut bytes) = (Builder::default(), Vec::new());
        for at in 0..self.len() {
            let payload = Some(self.entry(at).1).filter(|it| it.len() <= LIMIT).unwrap_or_default();
            (builder.size() <= LIMIT)
                .then(|| builder.add(&self.key(at), |out| out.extend(payload)))?;
        }
        builder.finish(&mut bytes);
        Self::parse(bytes.into())
    }

    /// What every key starts with.
    pub fn prefix(&self) -> &[u8] {
        let (body, starts) = self.split();
        starts.first().and_then(|first| body.get(..position(first))).unwrap_or_default()
    }

    /// The rest of the key at `at`, and its payload.
    pub fn entry(&self, at: usize) -> (&[u8], &[u8]) {
        let (body, starts) = self.split();
        let end = starts.get(at + 1).map_or(body.len(), position);
        let mut entry = body.get(position(&starts[at])..end).unwrap_or_default();
        take_bytes(&mut entry).map(|suffix| (suffix, entry)).unwrap_or_default()
    }

    pub fn key(&self, at: usize) -> Vec<u8> {
        [self.prefix(), self.entry(at).0].concat()
    }

    /// Prefetches both its ends, where a search starts.
    pub fn prefetch(&self) {
        prefetch(&self.bytes[..1]);
        prefetch(&self.bytes[self.split().0.len()..]);
    }

    /// How many keys are lower than `key`.
    pub fn rank(&self, key: &[u8]) -> usize {
        self.prefetch();
        let prefix = self.prefix();
        let Some(suffix) = key.strip_prefix(prefix) else {
            return if key < prefix { 0 } else { self.count };
        };
        let (body, starts) = self.split();
        let is_lower = |start: &[u8; 2]| {
            let mut entry = body.get(position(start)..).unwrap_or_default();
            take_bytes(&mut entry).unwrap_or_default() < suffix
        };
        // A binary search would wait for memory at every step. Touching several entries first
        // makes those waits overlap.
        let (mut lower, mut rest) = (0, starts);
        while !rest.is_empty() {
            let stride = rest.len().div_ceil(FAN_OUT);
            let mut pivots = [[0; 2]; FAN_OUT];
            let pivots = &mut pivots[..rest.len() / stride];
            for (pivot, group) in pivots.iter_mut().zip(rest.chunks_exact(stride)) {
                *pivot = group[stride - 1];
                touch(body, pivot);
            }
            let passed = stride * pivots.partition_point(is_lower);
            lower += passed;
            rest = &rest[passed..rest.len().min(passed + stride - 1)];
        }
        lower
    }

    /// Lets the waits for the memory of these `entries` overlap. Those beyond its end are ignored.
    pub fn touch(&self, entries: impl Iterator<Item = usize>) {
        let (body, starts) = self.split();
        entries.map_while(|at| starts.get(at)).for_each(|start| touch(body, start));
    }

    /// How many keys lie below `edge`.
    pub fn below(&self, edge: &Edge) -> usize {
        edge.key().map_or(self.count, |key| self.rank(key))
    }

    /// The entry that holds the byte at `offset`, or the nearest.
    pub fn at_byte(&self, offset: usize) -> Option<usize> {
        let starts = self.split().1;
        Some(starts.get(1..)?.partition_point(|start| position(start) <= offset))
    }

    /// The payload of exactly `key`.
    pub fn find(&self, key: &[u8]) -> Option<&[u8]> {
        let at = Some(self.rank(key)).filter(|&at| at < self.count)?;
        let (suffix, payload) = self.entry(at);
        (key.strip_prefix(self.prefix()) == Some(suffix)).then_some(payload)
    }
}

/// Starts to bring the entry at `start` into the processor's cache.
fn touch(body: &[u8], start: &[u8; 2]) {
    black_box(body.get(position(start)).copied());
}

fn position(start: &[u8; 2]) -> usize {
    usize::from(u16::from_le_bytes(*start))
}

/// A writer's buffer keeps no more room than this, once a large value has passed through it.
pub(super) const KEPT_BYTES: usize = 512 << 10;

impl Builder {
    /// Adds a key above all before it, with the payload that `write` appends.
    pub fn add(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        debug_assert!(self.size() <= LIMIT);
        self.keys.push(self.bytes.len()..self.bytes.len() + key.len());
        self.bytes.extend_from_slice(key);
        write(&mut self.bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// At least the size of the finished block's entries.
    pub fn size(&self) -> usize {
        self.bytes.len() + 4 * self.keys.len()
    }

    /// Appends the block to `out`, and starts a new one.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let base = out.len();
        // With room for what follows, which would otherwise double the buffer of a large value.
        out.reserve(self.size() + 64);
        let key =
            |range: Option<&Range<usize>>| range.map_or(&[][..], |at| &self.bytes[at.clone()]);
        let shared = shared_prefix(key(self.keys.first()), key(self.keys.last()));
        out.extend_from_slice(&self.bytes[..shared]);

        let mut starts = Vec::with_capacity(2 * self.keys.len() + 2);
        for (at, key) in self.keys.iter().enumerate() {
            let start = u16::try_from(out.len() - base).expect("the block is within its limit");
            starts.extend_from_slice(&start.to_le_bytes());
            let end = self.keys.get(at + 1).map_or(self.bytes.len(), |next| next.start);
            put_bytes(out, &self.bytes[key.start + shared..key.end]);
            out.extend_from_slice(&self.bytes[key.end..end]);
        }
        out.extend_from_slice(&starts);
        out.extend_from_slice(&(self.keys.len() as u16).to_le_bytes());
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.keys.clear();
    }
}
