//! Walks a run of tables in either direction.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::ReentrantMutexGuard;

use super::block::Block;
use super::cache::Rank;
use super::ceilings::ceiling;
use super::frame::Location;
use super::index::Index;
use super::parts::Top;
use super::{Access, Direction, Edge, Reader, Record, Span, Step, Stop, TableMeta, overlapping};
use crate::Seq;

/// How much a merge reads of each input at a time.
const READ_AHEAD: u64 = 64 << 10;

/// How much a merge asks of the disk at a time. Left to itself the kernel asks for megabytes of each
/// input, and reads and commits queue behind those.
const DISK_AHEAD: u64 = 128 << 10;

/// The most that a scan asks of the disk at a time.
const SCAN_AHEAD: u64 = 256 << 10;

/// The most entries of a cached block that a scan asks of memory at a time.
const TOUCH_AHEAD: u64 = 48;

/// A walk holds a block of each run, outside the budget. Reads that hold larger ones take turns.
/// A merge drops such a block's large value, and reads it again when its key is next.
const LARGE_BLOCK: usize = 2 << 20;

/// A position in tables that are sorted and disjoint.
pub struct Cursor<'a> {
    reader: Reader<'a>,
    direction: Direction,
    /// The current table and those still to come.
    tables: &'a [TableMeta],
    /// The keys still to visit.
    span: Span,
    /// About how many keys its caller will visit.
    wanted: u64,
    /// Where to leave the current table.
    exit: Edge,
    top: Option<Cow<'a, Arc<Top>>>,
    partition: usize,
    index: Level<Index>,
    data: Level<Block>,
    /// If `data` lacks a large value: where the whole block is, and that once it has been needed.
    whole: Option<(Location, OnceCell<Block>)>,
    key: Vec<u8>,
    has_key: bool,
    is_at_ceiling: bool,
    /// Where the next key is put together.
    next: Vec<u8>,
    /// Bytes of the current table that were read ahead, and their offset.
    ahead: (u64, Bytes),
    /// Held while its data block is a large one.
    turn: Option<ReentrantMutexGuard<'a, ()>>,
}

/// A position in a block. One that is too high has run off either end.
#[derive(Default)]
struct Level<T> {
    block: T,
    at: usize,
}

/// The first bound at or above `edge` names the one block that can hold both sides of it.
fn around(bounds: &Block, edge: &Edge) -> usize {
    bounds.below(edge).min(bounds.len().saturating_sub(1))
}

impl<'a> Cursor<'a> {
    /// At the first key of `span` in `direction`, for a caller that wants about `wanted` keys.
    /// In reverse it may stop short of that, [at a ceiling](Self::is_at_ceiling).
    pub fn new(
        reader: Reader<'a>,
        tables: &'a [TableMeta],
        span: &Span,
        direction: Direction,
        wanted: usize,
    ) -> Step<Self> {
        let mut cursor = Self {
            reader,
            direction,
            tables: overlapping(tables, span),
            span: span.clone(),
            wanted: wanted as u64,
            exit: Edge::End,
            top: None,
            partition: 0,
            index: Level::default(),
            data: Level::default(),
            whole: None,
            key: Vec::with_capacity(64),
            has_key: false,
            is_at_ceiling: false,
            next: Vec::with_capacity(64),
            ahead: Default::default(),
            turn: None,
        };
        match cursor.ceiling()?.filter(|edge| *edge < span.end).as_ref().and_then(Edge::key) {
            Some(key) => {
                cursor.key.extend_from_slice(key);
                cursor.is_at_ceiling = true;
            }
            None => cursor.enter_span()?,
        }
        Ok(cursor)
    }

    /// For a reverse walk: an edge above all its keys, from the top block alone.
    fn ceiling(&self) -> Step<Option<Edge>> {
        let (Some(table), Direction::Reverse) = (self.table(), self.direction) else {
            return Ok(None);
        };
        let top = self.reader.top(table)?;
        let number = around(&top.partitions, (&self.span.end).min(&table.span.end));
        let partition = self.reader.partition(table, &top, number)?;
        let (forms, prefix) = (table.bands.forms, self.span.prefix());
        let Some(own) = partition.and_then(|it| ceiling(it.ceilings, forms, prefix)) else {
            return Ok(Some(table.span.end.clone()));
        };
        let earlier = number.checked_sub(1).map(|at| Edge::after(&top.partitions.key(at)));
        Ok([own, table.span.start.clone()].into_iter().chain(earlier).max())
    }

    /// Whether its key is only one that all its real keys come after. It has read no index or data
    /// yet, and has no [`record`](Self::record) until it moves on.
    pub fn is_at_ceiling(&self) -> bool {
        self.is_at_ceiling
    }

    /// The table that it is in, or `None` once it has ended.
    pub fn table(&self) -> Option<&'a TableMeta> {
        match self.direction {
            Direction::Forward => self.tables.first(),
            Direction::Reverse => self.tables.last(),
        }
    }

    /// The current key, or `None` once it has ended.
    pub fn key(&self) -> Option<&[u8]> {
        (!self.tables.is_empty()).then_some(&self.key)
    }

    /// The current key's version.
    pub fn record(&self) -> Step<Record<'_>> {
        let table = || self.table().expect("it has not ended");
        if let Some((location, whole)) = self.whole.as_ref().filter(|it| it.1.get().is_none())
            && self.data.block.entry(self.data.at).1.is_empty()
        {
            let bytes =
                self.reader.fetch_among(table(), *location, location.offset..location.end())?;
            let block = self.reader.parse(table(), *location, bytes)?;
            whole.get_or_init(|| block);
        }
        let record = Record::decode(self.block().entry(self.data.at).1);
        record.ok_or_else(|| self.reader.malformed(table()))
    }

    fn block(&self) -> &Block {
        self.whole.as_ref().and_then(|(_, whole)| whole.get()).unwrap_or(&self.data.block)
    }

    /// The bytes that the current value lies in.
    pub fn owner(&self) -> &Bytes {
        self.block().bytes()
    }

    /// Moves to the next key in the cursor's direction.
    pub fn advance(&mut self) -> Step<()> {
        if self.is_at_ceiling {
            return self.enter_span();
        }
        self.data.at = self.direction.step(self.data.at);
        match self.table() {
            Some(table) if !self.settle(table)? => self.seek(&self.exit.clone()),
            _ => Ok(()),
        }
    }

    /// Goes on to the first key beyond `edge`, unless it is there already.
    pub fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        let Some(table) = self.table() else { return Ok(()) };
        if !self.direction.is_short_of(&self.key, edge) {
            return Ok(());
        }
        if self.is_at_ceiling {
            return self.seek(edge);
        }
        let at = self.direction.first(self.data.block.below(edge));
        if at < self.data.block.len() {
            self.data.at = at;
            if self.settle(table)? {
                return Ok(());
            }
        }
        self.seek(edge)
    }

    /// Passes the current key, which is in `span`. If the table has only versions below `seq`, it
    /// passes the rest of what the table has there too.
    pub fn skip_below(&mut self, seq: Seq, span: &Span) -> Step<()> {
        self.advance()?;
        match self.table() {
            Some(table) if table.horizon <= seq => {
                self.skip_to(self.direction.exit(&span.within(&table.span)))
            }
            _ => Ok(()),
        }
    }

    fn seek(&mut self, edge: &Edge) -> Step<()> {
        self.span = self.direction.rest(&self.span, edge);
        self.enter_span()
    }

    fn enter_span(&mut self) -> Step<()> {
        (self.is_at_ceiling, self.whole) = (false, None);
        loop {
            self.tables = overlapping(self.tables, &self.span);
            match self.table() {
                Some(table) if !self.enter(table)? => {
                    self.span = self.direction.rest(&self.span, self.direction.exit(&table.span));
                }
                _ => return Ok(()),
            }
        }
    }

    /// Goes to the first key of the span in `table`, and says if there is one.
    fn enter(&mut self, table: &'a TableMeta) -> Step<bool> {
        let span = self.span.within(&table.span);
        let edge = self.direction.entry(&span);
        self.exit = self.direction.exit(&span).clone();
        self.ahead = Default::default();

        let top = self.reader.top(table)?;
        self.partition = around(&top.partitions, edge);
        self.top = Some(top);
        if !self.load_index(table)? {
            return Ok(false);
        }
        let bounds = &self.index.block;
        self.index.at = bounds.below(edge).min(bounds.len().saturating_sub(1));
        if !self.load_data(table)? {
            return Err(self.reader.malformed(table));
        }
        self.data.at = self.direction.first(self.data.block.below(edge));
        let is_in_span = self.settle(table)?;
        if is_in_span {
            self.touch_ahead();
        }
        Ok(is_in_span)
    }

    fn touch_ahead(&self) {
        let entries = successors(Some(self.data.at), |&at| Some(self.direction.step(at)));
        self.data.block.touch(entries.take(self.wanted.min(TOUCH_AHEAD) as usize));
    }

    /// Moves on from the end of a block, and says if it is then at a key that it should visit.
    fn settle(&mut self, table: &TableMeta) -> Step<bool> {
        while self.data.at >= self.data.block.len() {
            if self.is_in_last_block() {
                return Ok(false);
            }
            self.index.at = self.direction.step(self.index.at);
            while !self.load_data(table)? {
                self.partition = self.direction.step(self.partition);
                if !self.load_index(table)? {
                    return Ok(false);
                }
            }
            self.touch_ahead();
        }
        self.next.clear();
        self.next.extend_from_slice(self.data.block.prefix());
        self.next.extend_from_slice(self.data.block.entry(self.data.at).0);
        if !self.direction.is_short_of(&self.next, &self.exit) {
            return Ok(false);
        }
        // Keys out of order could lead a walk round in circles.
        let has_key = std::mem::replace(&mut self.has_key, true);
        if has_key && self.direction.order(&self.key, &self.next).is_ge() {
            return Err(self.reader.malformed(table));
        }
        std::mem::swap(&mut self.key, &mut self.next);
        Ok(true)
    }

    /// Whether the index shows that the next block lies beyond the exit.
    fn is_in_last_block(&self) -> bool {
        let Level { block: bounds, at } = &self.index;
        let is_reverse = self.direction == Direction::Reverse;
        let between = at.checked_sub(is_reverse.into()).map(|at| bounds.key(at));
        between.is_some_and(|bound| !self.direction.is_short_of(&bound, &self.exit))
    }

    fn load_index(&mut self, table: &TableMeta) -> Step<bool> {
        let top = self.top.as_ref().expect("it has entered the table");
        let Some(partition) = self.reader.partition(table, top, self.partition)? else {
            return Ok(false);
        };
        let index = self.reader.index(table, top, self.partition, &partition)?;
        self.index = Level { at: self.direction.start(index.len()), block: index.into_owned() };
        Ok(true)
    }

    fn load_data(&mut self, table: &TableMeta) -> Step<bool> {
        let Some(location) = self.reader.data_location(table, &self.index.block, self.index.at)?
        else {
            return Ok(false);
        };
        self.whole = None;
        let block = match self.reader.access {
            Access::Once => self.read_ahead(table, location)?,
            _ => self
                .reader
                .part_among(table, location, Rank::History, || self.coming(table, location))?,
        };
        self.data = Level { at: self.direction.start(block.len()), block };
        if self.data.block.bytes().len() <= LARGE_BLOCK || self.reader.access == Access::Once {
            self.turn = None;
        } else if self.reader.access.is_light() {
            // It was cached, but this read may not wait.
            return Err(Stop::NeedsDisk);
        } else if self.turn.is_none() {
            self.turn = Some(self.reader.cache.large_turn.lock());
        }
        Ok(true)
    }

    /// The bytes of the data block at `first` and of those that the walk is likely to need after it.
    fn coming(&self, table: &TableMeta, first: Location) -> Range<u64> {
        // The values that are scanned tend to be larger than the table's mean.
        let bytes = self.wanted.saturating_mul(2 * table.size / table.records.max(1));
        let index = &self.index.block;
        let (mut at, last) = (self.index.at, index.below(&self.exit));
        let mut range = first.offset..first.end();
        while at != last && range.end - range.start < first.len + bytes.min(SCAN_AHEAD) {
            at = self.direction.step(at);
            let Ok(Some(next)) = self.reader.data_location(table, index, at) else { break };
            if next.len > SCAN_AHEAD {
                break;
            }
            range = range.start.min(next.offset)..range.end.max(next.end());
        }
        range
    }

    fn read_ahead(&mut self, table: &TableMeta, location: Location) -> Step<Block> {
        let Location { offset, len } = location;
        if offset < self.ahead.0 || location.end() > self.ahead.0 + self.ahead.1.len() as u64 {
            let len = len.max(READ_AHEAD.min(table.size.saturating_sub(offset)));
            let coming = offset..(offset + len + READ_AHEAD).next_multiple_of(DISK_AHEAD);
            self.ahead =
                (offset, self.reader.fetch_among(table, Location { offset, len }, coming)?);
        }
        let start = (offset - self.ahead.0) as usize;
        let block: Block =
            self.reader.parse(table, location, self.ahead.1.slice(start..start + len as usize))?;
        if block.bytes().len() <= LARGE_BLOCK {
            return Ok(block);
        }
        (self.ahead, self.whole) = (Default::default(), Some((location, OnceCell::new())));
        block.without_large().ok_or_else(|| self.reader.malformed(table))
    }
}
