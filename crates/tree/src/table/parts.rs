//! What each kind of block says.
//!
//! ```text
//! data   = block of  key -> (seq * 2 + is_deleted):varint value
//! top    = ranges, then a block of  bound -> filter:location index:location ceilings,  then
//!          ((index (index_length + is_packed * 2^31):u32)* index_count:u16 0xffff)?
//! filter = seed:u64 fingerprint:u8*
//! ```
//!
//! A bound is at or above every key of its block or partition, and below every later key.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use xorf::Xor8;

use super::block::Block;
use super::directory::Directory;
use super::frame::Location;
use super::index::Index;
use super::ribbon::Ribbon;
use super::{Excerpt, Ranges, Stems, TableMeta};
use crate::Seq;
use crate::format::entry::{put_varint, take_varint};

/// What a block costs beyond its bytes: the cache's entry, its ghost, and the allocator's headers.
const OVERHEAD: u64 = 256;

/// Ends a top block that holds indexes. No block has this count of entries.
const HAS_INDEXES: [u8; 2] = [u8::MAX; 2];

/// Set in the length of an index that is packed.
const IS_PACKED: u32 = 1 << 31;

/// One version of a key.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// The commit that wrote it.
    pub seq: Seq,
    /// `None` if this version deletes the key.
    pub value: Option<&'a [u8]>,
}

/// A table's range deletes, and where its partitions are.
pub(crate) struct Top {
    pub ranges: Ranges,
    pub stems: Stems,
    pub(super) partitions: Block,
    /// Those of the first partitions.
    pub(super) indexes: Box<[Index]>,
}

/// The indexes that a new table's top block will hold.
#[derive(Default)]
pub(super) struct TopIndexes {
    bytes: Vec<u8>,
    count: u16,
}

pub(super) struct Partition<'a> {
    pub filter: Location,
    /// It has no length if the top block holds the index.
    pub index: Location,
    /// For [`ceiling`](super::ceilings::ceiling).
    pub ceilings: &'a [u8],
}

/// A block of any kind, as the cache holds it.
#[derive(Clone)]
pub(super) enum Cached {
    Block(Block),
    Top(Arc<Top>),
    Filter(Arc<Xor8>),
    Directory(Directory),
    Excerpt(Arc<Excerpt>),
}

/// A kind of block.
pub(super) trait Part: Clone {
    fn parse(body: Bytes) -> Option<Self>;
    fn into_cached(self) -> Cached;
    fn from_cached(cached: Cached) -> Option<Self>;
}

/// What a filter holds of a key.
pub fn key_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// Appends the filter of `hashes`, and empties that list.
pub(super) fn encode_filter(hashes: &mut Vec<u64>, out: &mut Vec<u8>) {
    // Building would never end on a repeated hash.
    let mut seen = HashSet::with_capacity_and_hasher(hashes.len(), FixedState::default());
    hashes.retain(|&hash| seen.insert(hash));
    let filter = Xor8::from(&*hashes);
    out.extend_from_slice(&filter.seed.to_le_bytes());
    out.extend_from_slice(&filter.fingerprints);
    hashes.clear();
}

impl<'a> Record<'a> {
    pub(super) fn encode(self, out: &mut Vec<u8>) {
        put_varint(out, self.seq << 1 | u64::from(self.value.is_none()));
        out.extend_from_slice(self.value.unwrap_or_default());
    }

    pub(super) fn decode(mut payload: &'a [u8]) -> Option<Self> {
        let tagged = take_varint(&mut payload)?;
        Some(Self { seq: tagged >> 1, value: (tagged & 1 == 0).then_some(payload) })
    }
}

impl<'a> Partition<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.filter.encode(out);
        self.index.encode(out);
        out.extend_from_slice(self.ceilings);
    }

    /// The frame between its filter and its index, if there is one.
    fn between(&self) -> Option<Location> {
        let (offset, end) = (self.filter.end(), self.index.offset);
        (offset < end).then(|| Location { offset, len: end - offset })
    }

    /// The smallest filter that has its strays. Formats 1 and 2 began with one of all its keys.
    pub fn strays(&self, table: &TableMeta) -> Location {
        self.between().filter(|_| table.outline.is_none()).unwrap_or(self.filter)
    }

    /// The copies of its [counters](super::counters).
    pub fn counters(&self, table: &TableMeta) -> Option<Location> {
        self.between().filter(|_| table.outline.is_some())
    }

    pub fn decode(mut payload: &'a [u8]) -> Option<Self> {
        let (filter, index) = (Location::decode(&mut payload)?, Location::decode(&mut payload)?);
        Some(Self { filter, index, ceilings: payload })
    }
}

impl TopIndexes {
    /// Takes the `plain` index of partition `number`, if it has all earlier ones and stays within `most` bytes.
    pub fn add(&mut self, number: usize, plain: &[u8], most: usize) -> bool {
        let packed = Index::pack(plain);
        let (index, flag) = packed.as_deref().map_or((plain, 0), |packed| (packed, IS_PACKED));
        let fits = number == usize::from(self.count) && self.bytes.len() + index.len() <= most;
        if fits {
            self.bytes.extend_from_slice(index);
            self.bytes.extend_from_slice(&(index.len() as u32 | flag).to_le_bytes());
            self.count += 1;
        }
        fits
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend([&self.bytes[..], &self.count.to_le_bytes(), &HAS_INDEXES].concat());
    }

    /// Takes them off the end of `top`.
    fn decode(top: &mut Bytes) -> Option<Box<[Index]>> {
        let mut take = |len| Some(top.split_off(top.len().checked_sub(len)?));
        let count = u16::from_le_bytes(*take(4)?.first_chunk()?);
        let index = |_| {
            let len = u32::from_le_bytes(*take(4)?.first_chunk()?);
            let block = Block::parse(take((len & !IS_PACKED) as usize)?)?;
            if len & IS_PACKED == 0 { Some(Index::plain(block)) } else { Index::packed(block) }
        };
        let mut indexes: Box<[Index]> = (0..count).map(index).collect::<Option<_>>()?;
        indexes.reverse();
        Some(indexes)
    }
}

impl Cached {
    /// Bytes of memory that keeping it costs.
    pub fn memory(&self) -> u64 {
        let own = match self {
            Cached::Block(block) => block.bytes().len(),
            Cached::Top(top) => {
                let indexes: usize = top.indexes.iter().map(Index::memory).sum();
                let blocks = indexes + top.partitions.bytes().len();
                blocks + 2 * top.ranges.memory() + top.stems.memory()
            }
            Cached::Filter(filter) => filter.fingerprints.len(),
            Cached::Directory(directory) => directory.0.memory(),
            Cached::Excerpt(excerpt) => excerpt.memory(),
        };
        own as u64 + OVERHEAD
    }
}

impl Part for Block {
    fn parse(body: Bytes) -> Option<Self> {
        Block::parse(body)
    }

    fn into_cached(self) -> Cached {
        Cached::Block(self)
    }

    fn from_cached(cached: Cached) -> Option<Self> {
        if let Cached::Block(block) = cached { Some(block) } else { None }
    }
}

impl Part for Arc<Top> {
    fn parse(mut body: Bytes) -> Option<Self> {
        let has_indexes = body.ends_with(&HAS_INDEXES);
        let indexes = if has_indexes { TopIndexes::decode(&mut body)? } else { Box::default() };
        let mut rest = &body[..];
        let ranges = Ranges::decode(&body, &mut rest)?;
        let partitions = Block::parse(body.slice_ref(rest))?;
        Some(Arc::new(Top { stems: ranges.stems(), ranges, partitions, indexes }))
    }

    fn into_cached(self) -> Cached {
        Cached::Top(self)
    }

    fn from_cached(cached: Cached) -> Option<Self> {
        if let Cached::Top(top) = cached { Some(top) } else { None }
    }
}

impl Part for Arc<Xor8> {
    fn parse(body: Bytes) -> Option<Self> {
        let (seed, fingerprints) = body.split_first_chunk()?;
        let block_length = Some(fingerprints.len() / 3).filter(|&length| length > 0)?;
        let seed = u64::from_le_bytes(*seed);
        Some(Arc::new(Xor8 { seed, block_length, fingerprints: fingerprints.into() }))
    }

    fn into_cached(self) -> Cached {
        Cached::Filter(self)
    }

    fn from_cached(cached: Cached) -> Option<Self> {
        if let Cached::Filter(filter) = cached { Some(filter) } else { None }
    }
}

impl Part for Directory {
    fn parse(body: Bytes) -> Option<Self> {
        Ribbon::parse(body).map(Self)
    }

    fn into_cached(self) -> Cached {
        Cached::Directory(self)
    }

    fn from_cached(cached: Cached) -> Option<Self> {
        if let Cached::Directory(directory) = cached { Some(directory) } else { None }
    }
}
