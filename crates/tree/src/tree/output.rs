//! Writes merged keys and range deletes out as tables, for both flushes and merges.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};

use super::Forest;
use super::cover::Cover;
use super::merged::Merged;
use crate::format::Name;
use crate::table::{Access, Backdrop, Edge, IsAboveOlder, Span, Step, TableMeta, Writer};
use crate::{Error, Result, ShardId};

/// Bytes of input from one pause to the next.
const STRETCH: u64 = 32 << 10;

/// How to write tables.
pub struct Output<'a> {
    /// Gives the id of each new table.
    pub next_id: &'a dyn Fn() -> u64,
    /// No other writer has it, so that no other store's table of the same name passes a checksum.
    pub seed: u64,
    /// The size at which a table ends.
    pub table_bytes: u64,
    /// The size at which a data block ends.
    pub block_bytes: usize,
    /// Whether to pack data blocks for size, at some cost to reads.
    pub packs: bool,
    /// What a flush may write beyond its own log, to merge the tables of numbers.
    pub spare_bytes: u64,
    /// Hears of the bytes of each stretch of work, so that its caller can pace it.
    pub pause: &'a dyn Fn(u64),
    /// Hears the size of each finished table. An error abandons the work.
    pub wrote: &'a dyn Fn(u64) -> Result<()>,
    /// Set from outside to abandon the work.
    pub cancelled: &'a AtomicBool,
}

/// Calls a pause once in many small steps, each of a cache miss or less.
pub(super) struct Ticker<'a> {
    pause: &'a dyn Fn(),
    steps: Cell<u32>,
}

impl<'a> Ticker<'a> {
    pub fn new(pause: &'a dyn Fn()) -> Self {
        Self { pause, steps: Cell::new(0) }
    }

    pub fn tick(&self) {
        self.steps.set(self.steps.get().wrapping_add(1));
        if self.steps.get().is_multiple_of(2048) {
            (self.pause)();
        }
    }
}

/// What a flush or a merge reads.
pub(super) struct Input<'a> {
    pub keys: Merged<'a>,
    pub cover: Cover<'a>,
    /// In a sweep or a whole merge, `cover` and the newer runs' deletes too.
    /// Those hide keys, and are not written.
    pub with_newer: Option<Cover<'a>>,
    /// Whether nothing older exists, so that deletes have nothing left to hide.
    pub is_oldest: bool,
    pub is_above_older: IsAboveOlder<'a>,
    pub backdrop: &'a Backdrop,
}

impl Output<'_> {
    /// Writes the start of `span` as one table, unless there is nothing to keep of it, and says
    /// where that start ends. After an error there is no new file.
    pub(super) fn write_table(
        &self,
        forest: &Forest,
        shard: ShardId,
        input: &mut Input<'_>,
        span: &Span,
    ) -> Result<(Option<TableMeta>, Edge)> {
        let id = (self.next_id)();
        // Only a run of one table has a use for one.
        let sieves = &forest.reader(shard, Access::Once).cache.sieves;
        let sieve = (*span == Span::ALL && forest.is_being_read()).then(|| sieves.builder());
        let mut writer = Writer::new(
            forest.files(),
            (shard, id),
            self.seed,
            self.block_bytes,
            input.backdrop,
            input.is_above_older,
            sieve,
        );
        if self.packs {
            writer.pack();
        }
        let written = self.fill(&mut writer, input, span).map_err(Error::from);
        let written = written.and_then(|end| {
            let table = writer.finish(&end)?;
            table.as_ref().map_or(Ok(()), |table| (self.wrote)(table.size))?;
            table.iter().for_each(|table| forest.note_written(table));
            Ok((table, end))
        });
        if written.is_err() {
            discard(forest, Name::Table { shard, id });
        }
        written
    }

    fn fill(&self, writer: &mut Writer<'_>, input: &mut Input<'_>, span: &Span) -> Step<Edge> {
        // Range deletes have been written up to here.
        let mut ranges = if input.is_oldest { Edge::End } else { span.start.clone() };
        // Input that is mostly deleted must not make one step last for ever.
        let (mut taken, most) = (0, self.table_bytes.saturating_mul(8));
        // A table can end only at a key that it has nothing of, and only above its start.
        let mut latest = span.start.clone();
        loop {
            if self.cancelled.load(Ordering::Relaxed) {
                return Err(Error::Unavailable("the store is closing".into()).into());
            }
            let is_full = taken >= most || writer.is_full(self.table_bytes);
            let next = input.keys.peek();
            if ranges < span.end && next.is_none_or(|(key, _)| !ranges.is_above(key)) {
                if is_full {
                    return Ok(ranges);
                }
                let start = ranges.key().expect("it is below the end").clone();
                let piece = input.cover.at(&start)?;
                writer.delete_from(start, piece.below);
                latest = std::mem::replace(&mut ranges, piece.span.end.clone());
                continue;
            }
            let Some((key, source)) = next else { return Ok(span.end.clone()) };
            if is_full && latest.key().is_some_and(|latest| latest != key) {
                return Ok(Edge::before(key));
            }
            let (moment, record) = source.record()?;
            let piece =
                input.with_newer.as_mut().unwrap_or(&mut input.cover).hiding(key, moment)?;
            if piece.is_none() && (record.value.is_some() || !input.is_oldest) {
                writer.add(key, record)?;
            }
            let size = (key.len() + record.value.map_or(0, <[u8]>::len)) as u64;
            if taken % STRETCH + size >= STRETCH {
                (self.pause)(size.max(STRETCH));
            }
            taken += size;
            input.keys.advance(piece)?;
        }
    }
}

/// Removes a table that no manifest names. If that fails it is left to reclaiming, and so to a purge.
pub(super) fn discard(forest: &Forest, table: Name) {
    if let Err(error) = forest.files().remove(table) {
        tracing::warn!(%error, "could not remove an unfinished table");
        forest.add_stray(table);
    }
}
