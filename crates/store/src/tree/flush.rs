//! Turns the start of a shard's log into a run of tables.

use std::sync::Arc;

use bytes::Bytes;

use super::cover::Cover;
use super::log::{Log, Place};
use super::merged::{Merged, Source};
use super::output::{Input, discard};
use super::{Forest, Output, TableSet, Tree, order};
use crate::format::entry::LoggedOp;
use crate::table::{Direction, Edge, Moment, Ranges, Record, Span, Step, TableMeta, shared_prefix};
use crate::{Result, Seq};

/// Synced tables that hold a stretch of log, and are not yet part of the tree.
pub(crate) struct Flushed {
    /// The end of the stretch.
    pub seq: Seq,
    pub tables: Vec<TableMeta>,
    is_oldest: bool,
}

/// A log's puts and deletes in key order, the last of each key only.
struct Sorted<'a> {
    log: &'a Log,
    places: Vec<Place>,
    at: usize,
    key: Option<&'a [u8]>,
}

impl Flushed {
    /// `tables` with these on top.
    pub fn onto(self, tables: &TableSet) -> TableSet {
        tables.with(self.seq, self.tables, self.is_oldest)
    }
}

impl Tree {
    /// Writes the log up to `seq` as tables. The tree is unchanged, and appends go on meanwhile.
    pub(crate) fn flush(&self, forest: &Forest, seq: Seq, output: &Output<'_>) -> Result<Flushed> {
        let view = self.bulk_view(forest)?;
        let log = view.memtable.read().log.slice(0..=seq);
        let (sorted, ranges) = sort(&log);
        let sorted: Box<dyn Source> = Box::new(sorted);
        let is_oldest = view.tables.depth() == 0;
        let mut input = Input {
            keys: Merged::new(vec![sorted], view.reader, &[], &Span::ALL, Direction::Forward)?,
            cover: Cover::new(view.reader, vec![Arc::new(ranges)], &[]),
            is_oldest,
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
        Ok(Flushed { seq, tables, is_oldest })
    }
}

/// The log's keys in order, and all its range deletes.
fn sort(log: &Log) -> (Sorted<'_>, Ranges) {
    let (mut slots, mut ranges) = (Vec::new(), Vec::new());
    let mut shared: Option<&[u8]> = None;
    for logged in log.ops(Place::default()) {
        match logged.op {
            LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => {
                shared = Some(shared.map_or(key, |shared| &key[..shared_prefix(shared, key)]));
                slots.push((0, logged.place));
            }
            LoggedOp::DeleteRange { start, end, before_seq } => {
                ranges.push(Arc::new(Ranges::one(start, end, logged.moment, before_seq)));
            }
        }
    }

    // The 16 bytes after the shared prefix settle most comparisons without a visit to the log.
    for (digest, place) in &mut slots {
        *digest =
            u128::from_be_bytes(order::digest(log.key(*place), shared.map_or(0, <[u8]>::len)));
    }
    slots.sort_unstable_by(|left, right| {
        let by_key = left.0.cmp(&right.0).then_with(|| log.key(left.1).cmp(log.key(right.1)));
        by_key.then_with(|| right.1.cmp(&left.1))
    });
    slots.dedup_by(|older, newer| older.0 == newer.0 && log.key(older.1) == log.key(newer.1));

    let places: Vec<Place> = slots.into_iter().map(|(_, place)| place).collect();
    let key = places.first().map(|&place| log.key(place));
    (Sorted { log, places, at: 0, key }, Ranges::union(&ranges))
}

impl Source for Sorted<'_> {
    fn key(&self) -> Option<&[u8]> {
        self.key
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        Ok(self.log.record(self.places[self.at]))
    }

    fn keep(&self, value: &[u8]) -> Bytes {
        self.log.keep(self.places[self.at], value)
    }

    fn advance(&mut self) -> Step<()> {
        self.at += 1;
        self.key = self.places.get(self.at).map(|&place| self.log.key(place));
        Ok(())
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        while self.key.is_some_and(|key| edge.is_above(key)) {
            self.advance()?;
        }
        Ok(())
    }
}
