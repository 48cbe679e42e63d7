//! Packs: the objects that hold every byte of a backup but its record.
//!
//! ```text
//! pack = chunks  seal(List)  length of that:u32
//! ```
//!
//! A large chunk has a pack to itself, so its space comes back as soon as no backup needs it. Small
//! ones share, so that thousands of changed shards cost a few requests. In an [encrypted](crate::key)
//! place, each chunk and the list are encrypted by themselves.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardroot_store::Root;
use shardroot_store::format::{seal, unseal};
use shardroot_store::observer::Snapshot;

use crate::layout::PACKS;
use crate::{Error, Place, Result};

/// A shared pack is closed at this size.
const SHARED_BYTES: usize = 8 << 20;
/// A chunk of this size gets its own pack.
const ALONE_BYTES: usize = 2 << 20;
/// A full backup may outlast many others, so it does not know the number that it will get. It names
/// its packs for this plus the number that it first tries, which keeps them from any prune meanwhile.
pub const FULL: u64 = 10_000_000_000;

/// A pack's name. It is never used twice, so no backup can write what a prune is removing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    /// The backup that it was written for.
    pub backup: u64,
    pub random: u64,
}

/// Some bytes, and where they lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// The BLAKE3 of the bytes.
    pub hash: Root,
    pub len: u64,
    pub pack: PackId,
    offset: u64,
    /// Their length once they are compressed, if that makes them shorter, and encrypted.
    stored: u64,
}

/// What a pack says of itself. It lets an interrupted backup go on without reading the store again.
#[derive(Default, Serialize, Deserialize)]
pub struct List {
    pub chunks: Vec<Chunk>,
    /// The tables of several chunks that end here: each one's hash, and those of its chunks.
    /// Format 1 has no such field.
    pub tables: Vec<(Root, Vec<Root>)>,
}

/// The packs that something needs, each with the length that it must have at least.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Needs(pub BTreeMap<PackId, u64>);

/// The packs in a place, with their lengths.
pub struct Stock(pub BTreeMap<PackId, u64>);

/// Chunks that tend to die together, and so may share a pack.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Table,
    /// Logs and descriptions.
    Recent,
    History,
}

/// Stores the chunks of one backup.
pub struct Packer<'a> {
    place: &'a Place,
    snapshot: &'a Snapshot,
    backup: u64,
    /// Chunks that are in the place already.
    known: HashMap<Root, Chunk>,
    shared: [Mutex<Option<Draft>>; 3],
    written: AtomicU64,
}

struct Draft {
    id: PackId,
    bytes: Vec<u8>,
    list: List,
}

pub fn hash(bytes: &[u8]) -> Root {
    Root(blake3::hash(bytes).into())
}

impl PackId {
    pub fn parse(object: &str) -> Option<Self> {
        let name = object.strip_prefix(PACKS)?.strip_prefix('/')?.strip_suffix(".pack")?;
        let (backup, random) = name.split_once('-')?;
        let id =
            Self { backup: backup.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? };
        (id.to_string() == object).then_some(id)
    }

    /// Whether a backup that is not complete may own it, given the `newest` one's number and
    /// [`last_full`](crate::record::Record::last_full).
    pub fn is_pending(self, newest: u64, last_full: u64) -> bool {
        self.backup > if self.backup > FULL { last_full } else { newest }
    }

    fn site(self, offset: u64) -> String {
        format!("{self}@{offset}")
    }

    /// Reads the pack's own list of its chunks, given its length.
    pub fn read_list(self, place: &Place, len: u64) -> Result<List> {
        self.list_in(place, len, |range| {
            Ok(place.get_ranges(&self.to_string(), &[range])?.remove(0))
        })
    }

    /// The list at the end of a pack of `len` bytes, whose ranges `read` gives.
    pub fn list_in(
        self,
        place: &Place,
        len: u64,
        read: impl Fn(Range<u64>) -> Result<Bytes>,
    ) -> Result<List> {
        let damaged = || Error::damaged(self, "its list of chunks is not whole");
        let end = len.checked_sub(4).ok_or_else(damaged)?;
        let list_len = u32::from_le_bytes(*read(end..len)?.first_chunk().ok_or_else(damaged)?);
        let start = end.checked_sub(list_len.into()).filter(|&start| start < end);
        let start = start.ok_or_else(damaged)?;
        let sealed = place.decrypt(&self.site(start), read(start..end)?)?.ok_or_else(damaged)?;
        let list =
            unseal(&sealed).or_else(|| Some(List { chunks: unseal(&sealed)?, tables: vec![] }));
        list.filter(|list| list.chunks.iter().all(|chunk| chunk.pack == self)).ok_or_else(damaged)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PACKS}/{:010}-{:016x}.pack", self.backup, self.random)
    }
}

impl Chunk {
    /// Where it lies in its pack.
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.stored
    }

    /// Whether its pack may have other chunks.
    pub fn may_share(&self) -> bool {
        self.stored < ALONE_BYTES as u64
    }

    /// Turns what is stored in [`range`](Self::range) back into the bytes, and checks them.
    pub fn unpack(&self, place: &Place, stored: Bytes) -> Result<Bytes> {
        let stored = place.decrypt(&self.pack.site(self.offset), stored)?;
        let bytes = stored.and_then(|stored| match (stored.len() as u64) < self.len {
            true => zstd::bulk::decompress(&stored, self.len as usize).ok().map(Bytes::from),
            false => Some(stored),
        });
        bytes.filter(|bytes| hash(bytes) == self.hash).ok_or_else(|| {
            Error::damaged(
                self.pack,
                format!("the chunk at byte {} has the wrong hash", self.offset),
            )
        })
    }
}

/// Reads and checks chunks, with one call for each pack.
pub fn read(place: &Place, chunks: &[Chunk]) -> Result<Vec<Bytes>> {
    let mut by_pack: BTreeMap<PackId, Vec<usize>> = BTreeMap::new();
    for (at, chunk) in chunks.iter().enumerate() {
        by_pack.entry(chunk.pack).or_default().push(at);
    }
    let mut found = vec![Bytes::new(); chunks.len()];
    for (pack, members) in by_pack {
        let ranges: Vec<_> = members.iter().map(|&at| chunks[at].range()).collect();
        for (at, stored) in members.into_iter().zip(place.get_ranges(&pack.to_string(), &ranges)?) {
            found[at] = chunks[at].unpack(place, stored)?;
        }
    }
    Ok(found)
}

impl<'a> FromIterator<&'a Chunk> for Needs {
    fn from_iter<I: IntoIterator<Item = &'a Chunk>>(chunks: I) -> Self {
        let mut needs = Needs::default();
        for chunk in chunks {
            let len = needs.0.entry(chunk.pack).or_default();
            *len = chunk.range().end.max(*len);
        }
        needs
    }
}

impl Stock {
    pub fn list(place: &Place) -> Result<Self> {
        Self::list_some(place, |_| true)
    }

    /// Only the packs that are `wanted`. Most of a place's serve only its earlier backups.
    pub fn list_some(place: &Place, wanted: impl Fn(PackId) -> bool) -> Result<Self> {
        let objects = place.list_some(PACKS, |name| PackId::parse(name).is_some_and(&wanted))?;
        let objects = objects.into_iter();
        Ok(Self(objects.filter_map(|(name, len)| Some((PackId::parse(&name)?, len))).collect()))
    }

    /// The bytes that unfinished backups have copied, if there are any after the `newest`.
    pub fn pending(&self, newest: u64, last_full: u64) -> Option<u64> {
        let packs = self.0.iter().filter(|(pack, _)| pack.is_pending(newest, last_full));
        packs.map(|(_, &len)| len).reduce(|sum, len| sum + len)
    }

    /// The packs of unfinished full backups, with their lengths.
    pub fn of_unfinished_full(&self, last_full: u64) -> impl Iterator<Item = (&PackId, &u64)> {
        self.0.iter().filter(move |(pack, _)| pack.backup > FULL.max(last_full))
    }

    pub fn holds(&self, chunk: &Chunk) -> bool {
        self.0.get(&chunk.pack).is_some_and(|&len| len >= chunk.range().end)
    }

    /// Names a pack that is missing or short, if there is one.
    pub fn meets(&self, needs: &Needs) -> Result<()> {
        needs.0.iter().try_for_each(|(pack, &need)| match self.0.get(pack) {
            None => Err(Error::damaged(pack, "it is missing")),
            Some(&len) if len < need => Err(Error::damaged(pack, format!("it ends at byte {len}"))),
            Some(_) => Ok(()),
        })
    }
}

impl<'a> Packer<'a> {
    pub fn new(
        place: &'a Place,
        snapshot: &'a Snapshot,
        backup: u64,
        known: impl IntoIterator<Item = Chunk>,
    ) -> Self {
        let known = known.into_iter().map(|chunk| (chunk.hash, chunk)).collect();
        Self {
            place,
            snapshot,
            backup,
            known,
            shared: Default::default(),
            written: AtomicU64::new(0),
        }
    }

    /// Stores `bytes` unless they are there already. They are durable after [`finish`](Self::finish).
    pub fn add(&self, class: Class, bytes: &[u8]) -> Result<Chunk> {
        self.store(class, hash(bytes), bytes, None)
    }

    /// As [`add`](Self::add), for the last chunk of a table that was seen to have the hash `table`.
    pub fn end_table(&self, table: Root, earlier: &[Chunk], bytes: &[u8]) -> Result<Chunk> {
        if earlier.is_empty() {
            return self.store(Class::Table, table, bytes, None);
        }
        let last = hash(bytes);
        let hashes = earlier.iter().map(|chunk| chunk.hash).chain([last]).collect();
        self.store(Class::Table, last, bytes, Some((table, hashes)))
    }

    fn store(
        &self,
        class: Class,
        hash: Root,
        bytes: &[u8],
        ends: Option<(Root, Vec<Root>)>,
    ) -> Result<Chunk> {
        if let Some(&chunk) = self.known.get(&hash) {
            return Ok(chunk);
        }
        // Tables are compressed already.
        let squeezed =
            (class != Class::Table).then(|| zstd::bulk::compress(bytes, 1).ok()).flatten();
        let stored = squeezed.as_deref().filter(|less| less.len() < bytes.len()).unwrap_or(bytes);
        let add_to = |draft: &mut Draft| {
            draft.list.tables.extend(ends);
            draft.add(self.place, hash, bytes.len(), stored)
        };
        if stored.len() >= ALONE_BYTES {
            let mut draft = Draft::new(self.backup);
            let chunk = add_to(&mut draft)?;
            return self.write(draft).map(|()| chunk);
        }
        let mut shared = self.shared[class as usize].lock();
        let chunk = add_to(shared.get_or_insert_with(|| Draft::new(self.backup)))?;
        let full = shared.take_if(|draft| draft.bytes.len() >= SHARED_BYTES);
        drop(shared);
        full.map_or(Ok(()), |draft| self.write(draft)).map(|()| chunk)
    }

    /// Writes the packs that are still open, and gives the bytes written in all.
    pub fn finish(self) -> Result<u64> {
        let mut open = self.shared.iter().filter_map(|shared| shared.lock().take());
        open.try_for_each(|draft| self.write(draft))?;
        self.place.sync_packs()?;
        Ok(self.written.load(Ordering::Relaxed))
    }

    fn write(&self, Draft { id, mut bytes, list }: Draft) -> Result<()> {
        let start = bytes.len();
        self.place.encrypt(&id.site(start as u64), &seal(&list), &mut bytes)?;
        bytes.extend_from_slice(&((bytes.len() - start) as u32).to_le_bytes());
        self.written.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.place.put_pack(&id.to_string(), bytes.into(), self.snapshot)
    }
}

impl Draft {
    fn new(backup: u64) -> Self {
        let random = getrandom::u64().expect("Linux always has random bytes");
        Self { id: PackId { backup, random }, bytes: Vec::new(), list: List::default() }
    }

    fn add(&mut self, place: &Place, hash: Root, len: usize, stored: &[u8]) -> Result<Chunk> {
        let (len, offset) = (len as u64, self.bytes.len() as u64);
        // Room for the list too, so that a large pack is not copied again.
        self.bytes.reserve(stored.len() + 256);
        place.encrypt(&self.id.site(offset), stored, &mut self.bytes)?;
        let stored = self.bytes.len() as u64 - offset;
        let chunk = Chunk { hash, len, pack: self.id, offset, stored };
        self.list.chunks.push(chunk);
        Ok(chunk)
    }
}

/// A pack that is refused only means that less can be reused. To wait for it would leave new commits
/// in no backup at all.
pub fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Refused { object, detail }) if PackId::parse(&object).is_some() => {
            tracing::warn!("{object} is refused ({detail}), so this backup copies its data again");
            Ok(None)
        }
        result => result.map(Some),
    }
}
