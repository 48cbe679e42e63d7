//! Finds one key in a table.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use xorf::{Filter, Xor8};

use super::bands::Fit;
use super::block::Block;
use super::cache::Rank;
use super::forms::{Forms, Id};
use super::frame::Location;
use super::parts::{Partition, Top};
use super::{Access, Cache, Moment, Record, Span, TableMeta, key_hash};
use crate::disk::Files;
use crate::{Error, Seq, ShardId};

/// A table up to this size comes from the disk whole, when it is first read.
const SMALL_TABLE: u64 = 128 << 10;

/// A larger one's top block comes with this much before it: the last partition's filter and index.
const BEFORE_TOP: u64 = 12 << 10;

/// Why a read ended early.
#[derive(Debug)]
pub enum Stop {
    /// It needs a block that is not in memory, and may not wait.
    NeedsDisk,
    /// The disk failed, or the table is damaged.
    Failed(Box<Error>),
}

/// The result of one step of a read.
pub type Step<T> = Result<T, Stop>;

/// Reads one shard's tables.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    /// The store's files.
    pub files: &'a Files,
    /// The store's cache.
    pub cache: &'a Cache,
    /// The shard that the tables belong to.
    pub shard: ShardId,
    /// How it may get at blocks that are not cached.
    pub access: Access,
}

/// A key that a point read looks for, with what each table would otherwise work out anew.
pub struct Sought<'a> {
    key: &'a [u8],
    hash: u64,
    id: Option<Id>,
}

/// The `seq` that wrote a key, and its value unless that deleted it.
type Version = (Seq, Option<Bytes>);

/// What one table knows of a key.
#[derive(Default)]
pub struct Probe {
    pub record: Option<Version>,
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

impl<'a> Sought<'a> {
    /// `hash` is the key's [`key_hash`].
    pub fn new(key: &'a [u8], hash: u64) -> Self {
        debug_assert_eq!(hash, key_hash(key));
        Self { key, hash, id: Forms::default().id(key) }
    }

    /// Looks at what `table` has pinned of its filters, which brings that into the processor's cache.
    pub fn prefetch_filter(&self, table: &TableMeta) {
        let Some(top) = table.pins.top() else { return };
        let filter = table.pins.filter(top.partitions.rank(self.key));
        std::hint::black_box(filter.map(|filter| filter.contains(&self.hash)));
    }
}

/// The block of a shard that was last sampled, by its table and offset.
#[derive(Default)]
pub struct LastBlock {
    place: Option<(u64, u64)>,
    data: Block,
}

impl Reader<'_> {
    /// Looks for a key in `table`, which may be the `last` that could have it.
    ///
    /// Most keys that get as far as the last table are in it, as are most that lie in a table's
    /// band. Those filters are most of all filters, so they are fetched only as reads turn out to miss.
    pub fn probe(&self, table: &TableMeta, sought: &Sought<'_>, last: bool) -> Step<Probe> {
        let (&Sought { key, hash, ref id }, mut probe) = (sought, Probe::default());
        let fit = table.bands.fit(key, id.as_ref());
        let is_absent = fit == Fit::Above || (fit == Fit::Stray && table.strays == 0);
        if is_absent && !table.has_ranges {
            return Ok(probe);
        }
        let top = self.top(table)?;
        if top.stems.may_hold(key) {
            probe.below = top.ranges.below(key);
        }
        if is_absent {
            return Ok(probe);
        }
        let (number, is_likely) = (top.partitions.rank(key), last || fit == Fit::Within);
        if let Some(data) = is_likely.then(|| self.cached_data(table, number, key)).flatten() {
            return Ok(Probe { record: self.find(table, &data, key)?, ..probe });
        }
        let Some(partition) = self.partition(table, &top, number)? else {
            return Ok(probe);
        };
        let filter = match partition.strays() {
            None => self.filter(table, number, partition.filter, is_likely)?,
            Some(strays) if fit == Fit::Stray => self.filter(table, number, strays, false)?,
            Some(_) => self.cache.get(table, partition.filter).map(Cow::Owned),
        };
        if filter.as_ref().is_some_and(|filter| !filter.contains(&hash)) {
            return Ok(probe);
        }

        let index = self.index(table, number, &partition)?;
        if let Some(location) = self.data_location(table, &index, index.rank(key))? {
            let alone = || location.offset..location.end();
            let data = self.part_among(table, location, Rank::Data, alone)?;
            probe.record = self.find(table, &data, key)?;
        }
        let missed = filter.is_none() && probe.record.is_none();
        if missed && self.access != Access::Once && hash.is_multiple_of(8) {
            // The answer is known already, so it does not matter if this would have to wait.
            match self.part::<Arc<Xor8>>(table, partition.filter) {
                Ok(_) | Err(Stop::NeedsDisk) => {}
                Err(failed) => return Err(failed),
            }
        }
        Ok(probe)
    }

    /// The block of partition `number` that would hold `key`, if it is quicker to reach than a filter.
    fn cached_data(&self, table: &TableMeta, number: usize, key: &[u8]) -> Option<Block> {
        let index = table.pins.index(number)?;
        self.cache.get(table, self.data_location(table, index, index.rank(key)).ok()??)
    }

    fn find(&self, table: &TableMeta, data: &Block, key: &[u8]) -> Step<Option<Version>> {
        let Some(payload) = data.find(key) else { return Ok(None) };
        let record = Record::decode(payload).ok_or_else(|| self.malformed(table))?;
        Ok(Some((record.seq, record.value.map(|value| detach(data.bytes(), value)))))
    }

    /// The filter that strays meet in partition `number`. It is not fetched for a key that `is_likely`.
    fn filter<'t>(
        &self,
        table: &'t TableMeta,
        number: usize,
        location: Location,
        is_likely: bool,
    ) -> Step<Option<Cow<'t, Arc<Xor8>>>> {
        if let Some(pinned) = table.pins.filter(number) {
            return Ok(Some(Cow::Borrowed(pinned)));
        }
        if is_likely {
            return Ok(self.cache.get(table, location).map(Cow::Owned));
        }
        let filter = self.part(table, location)?;
        if self.access != Access::Once {
            table.pins.offer_filter(number, &filter, &self.cache.pins);
        }
        Ok(Some(Cow::Owned(filter)))
    }

    /// Whether partition `number` may have a key in `span`, by its marks.
    pub(super) fn may_have(
        &self,
        table: &TableMeta,
        top: &Top,
        number: usize,
        span: &Span,
    ) -> Step<bool> {
        let Some(marks) = table.bands.marks(span, table.is_sparse) else { return Ok(true) };
        let Some(strays) = self.partition(table, top, number)?.and_then(|it| it.strays()) else {
            return Ok(true);
        };
        Ok(self.filter(table, number, strays, false)?.is_none_or(|filter| marks.are_in(&filter)))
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

    /// Whether `table` deletes any of `span` in older tables.
    pub fn deletes_in(&self, table: &TableMeta, span: &Span) -> Step<bool> {
        let touches = |top: Cow<Arc<Top>>| top.stems.may_touch(span) && top.ranges.touches(span);
        Ok(table.has_ranges && touches(self.top(table)?))
    }

    /// The key and version that take up about the byte at `offset` of the file.
    pub fn sample(&self, table: &TableMeta, offset: u64) -> Step<Option<(Vec<u8>, Seq)>> {
        self.sample_after(table, offset, &mut LastBlock::default())
    }

    /// As [`sample`](Self::sample), with no read if it falls in the `last` one's block.
    pub fn sample_after(
        &self,
        table: &TableMeta,
        offset: u64,
        last: &mut LastBlock,
    ) -> Step<Option<(Vec<u8>, Seq)>> {
        // A top block with no range deletes lives as long as the keys that it leads to.
        let spread = u128::from(offset) * u128::from(table.top.offset) / u128::from(table.size);
        let offset = if table.has_ranges { offset } else { spread as u64 };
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
            let place = Some((table.id, location.offset));
            if last.place != place {
                *last = LastBlock { place, data: self.part(table, location)? };
            }
            let data = &last.data;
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
        let before = if table.size <= SMALL_TABLE { table.size } else { BEFORE_TOP };
        let tail = || table.top.offset.saturating_sub(before)..table.size;
        let top = self.part_among(table, table.top, Rank::Guide, tail)?;
        if self.access != Access::Once {
            table.pins.offer_top(&top, &self.cache.pins);
        }
        Ok(Cow::Owned(top))
    }

    /// The index of `partition`, which is the table's `number`th.
    pub(super) fn index<'t>(
        &self,
        table: &'t TableMeta,
        number: usize,
        partition: &Partition<'_>,
    ) -> Step<Cow<'t, Block>> {
        if let Some(pinned) = table.pins.index(number) {
            return Ok(Cow::Borrowed(pinned));
        }
        let index = self.part(table, partition.index)?;
        if self.access != Access::Once {
            table.pins.offer_index(number, &index, &self.cache.pins);
        }
        Ok(Cow::Owned(index))
    }

    /// Partition number `at`, if there are that many.
    pub(super) fn partition<'t>(
        &self,
        table: &TableMeta,
        top: &'t Top,
        at: usize,
    ) -> Step<Option<Partition<'t>>> {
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
