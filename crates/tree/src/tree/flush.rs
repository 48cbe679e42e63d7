//! Turns the start of a shard's log into a run of tables.

use std::sync::Arc;

use super::cover::Cover;
use super::expiry::Expiry;
use super::memtable::prepare_successor;
use super::merged::{Merged, Source};
use super::numbers::Spiller;
use super::output::{Input, Ticker, discard};
use super::sorted::Sorted;
use super::{Forest, Numbers, Output, TableSet, Tree};
use crate::table::{Backdrop, Direction, SAMPLE_KEYS, Span, TableMeta};
use crate::{Error, Result, Seq};

/// A shard whose ids never rise would search for them in vain, so only one flush in so many does.
/// The first is early, but not in a store's first minute, when every shard flushes.
const LEARN_EVERY: usize = 7;
const LEARN_FIRST: usize = 2;

/// Synced tables that hold a stretch of log, and are not yet part of the tree.
pub struct Flushed {
    /// The end of the stretch.
    pub seq: Seq,
    pub tables: Vec<TableMeta>,
    /// Whether the stretch raised a floor or changed a rule.
    pub has_expiry: bool,
    expiry: Expiry,
    numbers: Numbers,
    is_oldest: bool,
}

impl Flushed {
    /// `tables` with these on top.
    pub fn onto(self, tables: &TableSet) -> TableSet {
        TableSet {
            expiry: self.expiry,
            numbers: self.numbers,
            ..tables.with(self.seq, self.tables, self.is_oldest)
        }
        .forgetting(&Expiry::default())
    }
}

impl Tree {
    /// The memory that a flush takes: its cold log as it is read, and copies of its largest entry.
    pub fn flush_memory(&self) -> u64 {
        let cold = 2 * self.cold_bytes();
        cold + 3 * self.state.read().memtable.read().log.largest_chunk() as u64
    }

    /// As [`flush`](Self::flush), where `seq` ends a file of the cold log. It reads no later file.
    /// No load may be under way when the result is installed, since that would add them again.
    pub fn flush_cold(&self, forest: &Forest, seq: Seq, output: &Output<'_>) -> Result<Flushed> {
        let cold = self.state.read().cold.as_ref().and_then(|cold| cold.split(seq).0);
        let (tables, flushed) = self.tables();
        assert!(cold.is_some(), "nothing has loaded the log");
        Self::new(self.shard, tables, flushed, cold).flush(forest, seq, output)
    }

    /// Writes the log up to `seq` as tables. The tree is unchanged, and appends go on meanwhile.
    pub fn flush(&self, forest: &Forest, seq: Seq, output: &Output<'_>) -> Result<Flushed> {
        let view = self.flush_view(forest, seq)?;
        let log = view.memtable.read().log.slice(0..=seq);
        let mut spiller = Spiller::new(forest, self.shard, output);
        let mut numbers = match spiller.learn(&view.tables, view.flushed).map_err(Error::from) {
            // To wait would not help, and this flush may be what frees space or drops that table.
            Err(error) if error.is_disk_full() => view.tables.numbers.contents(),
            Err(Error::Damaged { .. }) if !view.tables.has_more_than(&self.tables().0) => {
                view.tables.numbers.contents()
            }
            learned => learned?,
        };
        spiller.absorb(&mut numbers, &log)?;
        let mut expiry = view.tables.expiry.clone();
        let (sorted, ranges) = Sorted::of(&log, &mut expiry, &Ticker::new(&|| (output.pause)(0)));
        let mut backdrop = Backdrop::new(view.tables.forms(), view.tables.key_tables());
        if view.tables.depth() % LEARN_EVERY == LEARN_FIRST && !view.tables.counts_well() {
            backdrop.learn(&sorted.sample(SAMPLE_KEYS));
        }
        let sorted: Box<dyn Source> = Box::new(sorted);
        let is_oldest = view.tables.depth() == 0;
        let mut input = Input {
            keys: Merged::new(vec![sorted], view.reader, &[], &Span::ALL, Direction::Forward, 0)?,
            cover: Cover::new(view.reader, vec![Arc::new(ranges)], &[]).with(expiry.clone()),
            is_oldest,
            with_newer: None,
            // A scan needs the few keys of a flush anyway, and a flush must not wait for old tables.
            is_above_older: &|_, _| false,
            backdrop: &backdrop,
        };

        let (mut rest, mut tables) = (Span::ALL, Vec::new());
        while !rest.is_empty() {
            let written = output.write_table(forest, self.shard, &mut input, &rest);
            let (table, end) = written.inspect_err(|_| {
                tables.iter().for_each(|table: &TableMeta| discard(forest, table.name(self.shard)));
            })?;
            tables.extend(table);
            rest.start = end;
        }
        let numbers = spiller.keep(numbers, seq);
        self.pass_pages(forest, seq, || (output.pause)(0));
        prepare_successor(&view.memtable, seq, || (output.pause)(0));
        let has_expiry = expiry != view.tables.expiry;
        Ok(Flushed { seq, tables, has_expiry, expiry, numbers, is_oldest })
    }
}
