//! Reads blocks through the cache, and finds one key in a table.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use xorf::{Filter, Xor8};

use super::block::Block;
use super::frame::{self, Location};
use super::parts::{Part, Partition, Top};
use super::{Cache, Moment, Record, Span, TableMeta};
use crate::disk::Files;
use crate::format::Extent;
use crate::{Error, Seq, ShardId};

/// What a read may do for a block that is not cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// Give up.
    Memory,
    /// Read it, and cache it.
    Disk,
    /// Read it and leave the cache alone: nobody will ask again.
    Once,
}

/// Why a read ended early.
#[derive(Debug)]
pub(crate) enum Stop {
    NeedsDisk,
    Failed(Box<Error>),
}

pub(crate) type Step<T> = Result<T, Stop>;

/// Reads one shard's tables.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub files: &'a Files,
    pub cache: &'a Cache,
    pub shard: ShardId,
    pub access: Access,
}

/// What one table knows of a key.
#[derive(Default)]
pub(crate) struct Probe {
    /// The `seq` that wrote it, and its value unless that deleted it.
    pub record: Option<(Seq, Option<Bytes>)>,
    /// Its versions below this, in older tables, are deleted.
    pub below: Moment,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Stop::Failed(Box::new(error))
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::Failed(error) => *error,
            Stop::NeedsDisk => Error::Unavailable("the block is not in memory".into()),
        }
    }
}

impl Reader<'_> {
    /// Looks for `key`, whose [`key_hash`](super::key_hash) is `hash`.
    ///
    /// Most keys that get as far as the `last` table are in it, and its filters are most of all
    /// filters. So they are fetched only as reads turn out to miss.
    pub fn probe(&self, table: &TableMeta, key: &[u8], hash: u64, last: bool) -> Step<Probe> {
        let top = self.top(table)?;
        let mut probe = Probe { record: None, below: top.ranges.below(key) };
        let number = top.partitions.rank(key);
        let Some(partition) = self.partition(table, &top, number)? else {
            return Ok(probe);
        };
        let filter = match table.pins.filter(number) {
            Some(pinned) => Some(Cow::Borrowed(pinned)),
            None if last => self.cache.get(table, partition.filter).map(Cow::Owned),
            None => {
                let filter = self.part(table, partition.filter)?;
                if self.access != Access::Once {
                    table.pins.offer_filter(number, &filter, &self.cache.pins);
                }
                Some(Cow::Owned(filter))
            }
        };
        if filter.as_ref().is_some_and(|filter| !filter.contains(&hash)) {
            return Ok(probe);
        }

        let index: Block = self.part(table, partition.index)?;
        if let Some(location) = self.data_location(table, &index, index.rank(key))? {
            let data: Block = self.part(table, location)?;
            if let Some(payload) = data.find(key) {
                let record = Record::decode(payload).ok_or_else(|| self.malformed(table))?;
                let value = record.value.map(|value| detach(data.bytes(), value));
                probe.record = Some((record.seq, value));
            }
        }
        let missed = filter.is_none() && probe.record.is_none();
        if missed && self.access == Access::Disk && hash.is_multiple_of(8) {
            self.part::<Arc<Xor8>>(table, partition.filter)?;
        }
        Ok(probe)
    }

    /// What `table` deletes of `key` in older tables, and of which keys around it the same.
    pub fn range_piece(&self, table: &TableMeta, key: &[u8]) -> Step<(Moment, Span)> {
        if !table.has_ranges {
            return Ok((Moment::default(), table.span.clone()));
        }
        // The walk comes back for each piece, so even a merge keeps this block.
        let access = if self.access == Access::Once { Access::Disk } else { self.access };
        let (below, span) = Reader { access, ..*self }.top(table)?.ranges.piece(key);
        Ok((below, span.within(&table.span)))
    }

    /// The key and version that take up about the byte at `offset` of the file.
    pub fn sample(&self, table: &TableMeta, offset: u64) -> Step<Option<(Vec<u8>, Seq)>> {
        let top = self.top(table)?;
        for at in 0..top.partitions.len() {
            let partition = self.partition(table, &top, at)?;
            let Some(partition) = partition.filter(|found| offset < found.index.end()) else {
                continue;
            };
            let index: Block = self.part(table, partition.index)?;
            let mut location = Location::default();
            for at in 0..index.len() {
                if location.end() <= offset {
                    location = self.data_location(table, &index, at)?.unwrap_or_default();
                }
            }
            let data: Block = self.part(table, location)?;
            let within = offset.saturating_sub(location.offset).min(location.len);
            let at = data.at_byte((within * data.bytes().len() as u64 / location.len) as usize);
            return Ok(
                at.and_then(|at| Some((data.key(at), Record::decode(data.entry(at).1)?.seq)))
            );
        }
        Ok(None)
    }

    pub(super) fn top<'t>(&self, table: &'t TableMeta) -> Step<Cow<'t, Arc<Top>>> {
        if let Some(pinned) = table.pins.top() {
            return Ok(Cow::Borrowed(pinned));
        }
        let top = self.part(table, table.top)?;
        if self.access != Access::Once {
            table.pins.offer_top(&top, &self.cache.pins);
        }
        Ok(Cow::Owned(top))
    }

    /// Partition number `at`, if there are that many.
    pub(super) fn partition(
        &self,
        table: &TableMeta,
        top: &Top,
        at: usize,
    ) -> Step<Option<Partition>> {
        let payload = (at < top.partitions.len()).then(|| top.partitions.entry(at).1);
        payload
            .map(|bytes| Partition::decode(bytes).ok_or_else(|| self.malformed(table)))
            .transpose()
    }

    /// Where a partition's data block number `at` is, if there are that many.
    pub(super) fn data_location(
        &self,
        table: &TableMeta,
        index: &Block,
        at: usize,
    ) -> Step<Option<Location>> {
        let payload = (at < index.len()).then(|| index.entry(at).1);
        let decode = |mut bytes| Location::decode(&mut bytes).ok_or_else(|| self.malformed(table));
        payload.map(decode).transpose()
    }

    pub(super) fn part<P: Part>(&self, table: &TableMeta, location: Location) -> Step<P> {
        if let Some(part) = self.cache.get(table, location) {
            return Ok(part);
        }
        if self.access == Access::Memory {
            return Err(Stop::NeedsDisk);
        }
        let part: P = self.parse(table, location, self.fetch(table, location)?)?;
        if self.access == Access::Disk {
            self.cache.misses.fetch_add(1, Ordering::Relaxed);
            self.cache.insert(table, location, part.clone());
        }
        Ok(part)
    }

    pub(super) fn fetch(&self, table: &TableMeta, location: Location) -> Step<Bytes> {
        if location.end() > table.size {
            return Err(self.malformed(table));
        }
        let Location { offset, len } = location;
        Ok(self.files.read(Extent { file: table.name(self.shard), offset, len })?.into())
    }

    pub(super) fn parse<P: Part>(&self, table: &TableMeta, at: Location, frame: Bytes) -> Step<P> {
        let body = frame::open(frame, table.salt, at.offset).ok_or_else(|| {
            let detail = format!("the block at byte {} fails its checksum", at.offset);
            table.name(self.shard).damaged(detail)
        })?;
        P::parse(body).ok_or_else(|| self.malformed(table))
    }

    pub(super) fn malformed(&self, table: &TableMeta) -> Stop {
        table.name(self.shard).damaged("a block is malformed").into()
    }
}

/// `value` as bytes of its own, unless it is most of `block`: a caller that keeps a small value
/// should not keep a whole block with it.
fn detach(block: &Bytes, value: &[u8]) -> Bytes {
    if 2 * value.len() > block.len() {
        block.slice_ref(value)
    } else {
        Bytes::copy_from_slice(value)
    }
}
