//! Finds its way through a table: the top block, the partitions and their indexes.

use std::borrow::Cow;
use std::sync::Arc;

use super::block::Block;
use super::cache::Rank;
use super::frame::Location;
use super::index::Index;
use super::parts::{Partition, Top};
use super::{Access, Cache, Moment, Record, Span, TableMeta};
use crate::disk::Files;
use crate::{Error, Seq, ShardId};

/// A table up to this size comes from the disk whole, when it is first read.
const SMALL_TABLE: u64 = 32 << 10;

const BEFORE_TOP: u64 = 8 << 10;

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

/// The block of a shard that was last sampled, by its table and offset.
#[derive(Default)]
pub struct LastBlock {
    place: Option<(u64, u64)>,
    data: Block,
}

impl Reader<'_> {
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

    /// Whether `table` deletes that `version` of `key` in older tables.
    pub fn deletes(&self, table: &TableMeta, key: &[u8], version: Seq) -> Step<bool> {
        let hides =
            |top: Cow<Arc<Top>>| top.stems.may_hold(key) && version < top.ranges.below(key).seq;
        Ok(version < table.deletes_below() && hides(self.top(table)?))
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
            let index = self.index(table, &top, at, &partition)?;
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
        // A flush's directory and last filter lie just before it, and a ring has them at hand then.
        let before = if self.access == Access::Ring { BEFORE_TOP } else { 0 };
        let start = table.top.offset.saturating_sub(before);
        let tail = || if table.size <= SMALL_TABLE { 0 } else { start }..table.size;
        let top = self.part_among(table, table.top, Rank::Guide, tail)?;
        if self.access != Access::Once {
            table.pins.offer_top(&top, &self.cache.pins);
        }
        Ok(Cow::Owned(top))
    }

    /// The index of `partition`, which is the table's `number`th.
    pub(super) fn index<'t>(
        &self,
        table: &TableMeta,
        top: &'t Top,
        number: usize,
        partition: &Partition<'_>,
    ) -> Step<Cow<'t, Index>> {
        match top.indexes.get(number) {
            Some(index) => Ok(Cow::Borrowed(index)),
            None => self.part(table, partition.index).map(Index::plain).map(Cow::Owned),
        }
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
        index: &Index,
        at: usize,
    ) -> Step<Option<Location>> {
        (at < index.len())
            .then(|| index.location(at).ok_or_else(|| self.malformed(table)))
            .transpose()
    }

    pub(crate) fn malformed(&self, table: &TableMeta) -> Stop {
        table.name(self.shard).damaged("a block is malformed").into()
    }
}
