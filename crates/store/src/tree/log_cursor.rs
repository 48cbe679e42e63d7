//! Walks a memtable's keys for a scan, copying out a few at a time so that appends can go on.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::RwLock;

use super::copies::Copies;
use super::index::{Index, Need, SLICE};
use super::memtable::Memtable;
use super::merged::Source;
use super::read::View;
use crate::Seq;
use crate::table::{Access, Direction, Edge, Moment, Record, Span, Step, Stop};

/// The most keys copied before the scan has shown that it wants more.
const FIRST_BATCH: usize = 32;

/// The keys that one scan puts in order, if it can do without the rest.
const ORDER_STEP: u32 = if cfg!(test) { 16 } else { 1024 };

/// Keys sifted under one hold of the lock, and by a read that must be quick.
const SIFT_SLICE: usize = 4096;
const QUICK_SIFT: usize = 32 << 10;

struct LogCursor<'a> {
    memtable: &'a RwLock<Memtable>,
    at: Seq,
    direction: Direction,
    /// The keys not yet copied, if there may be any.
    rest: Option<Span>,
    batch: usize,
    copied: VecDeque<(Bytes, Moment, Option<Bytes>)>,
    copies: Copies,
}

impl View<'_> {
    /// The log's keys in `span`, for a scan that wants about `limit`.
    ///
    /// Putting a key in order costs as much as a hundred looks at whether it is in the span. So a
    /// scan orders only a few more, and sifts the rest. A shard that is scanned often is soon all in
    /// order, and the first scan of a long log does not stall.
    pub fn log_cursors(
        &self,
        at: Seq,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Step<Vec<Box<dyn Source + '_>>> {
        let unordered = |memtable: &Memtable| memtable.index().map_or(0..0, Index::unordered);
        let ordered = unordered(&self.memtable.read()).start;
        let unordered = unordered(&*self.indexed(at, Need::Order(ordered + ORDER_STEP))?);
        let (memtable, batch) = (&*self.memtable, limit.saturating_add(1).min(FIRST_BATCH));
        let new = |rest| LogCursor {
            memtable,
            at,
            direction,
            rest,
            batch,
            copied: VecDeque::new(),
            copies: Copies::default(),
        };

        let mut sources: Vec<Box<dyn Source>> = Vec::new();
        if self.reader.access == Access::Memory && unordered.len() > QUICK_SIFT {
            return Err(Stop::NeedsDisk);
        }
        let mut sifted = new(None);
        if !sifted.sift(unordered, span) {
            drop(self.indexed(at, Need::Order(u32::MAX))?);
        } else if !sifted.copied.is_empty() {
            // Another scan may order these keys meanwhile. Both sources then have the same version.
            sources.push(Box::new(sifted));
        }
        let mut cursor = new(Some(span.clone()));
        cursor.fill();
        sources.push(Box::new(cursor));
        Ok(sources)
    }
}

impl LogCursor<'_> {
    /// Copies those of the keys `ids` that are in `span`, unless they are too many.
    fn sift(&mut self, ids: Range<u32>, span: &Span) -> bool {
        let mut found = Vec::new();
        for first in ids.clone().step_by(SIFT_SLICE) {
            let memtable = self.memtable.read();
            let (log, index) = (&memtable.log, memtable.index().expect("it has keys"));
            found.extend(
                (first..ids.end).take(SIFT_SLICE).filter(|&id| span.contains(index.key(log, id))),
            );
            if found.len() > ORDER_STEP as usize {
                return false;
            }
        }
        if !found.is_empty() {
            let memtable = self.memtable.read();
            found.into_iter().for_each(|id| self.copy(&memtable, id));
            drop(memtable);
            let copied = self.copied.make_contiguous();
            copied.sort_unstable_by(|left, right| self.direction.order(&left.0, &right.0));
        }
        true
    }

    /// Copies key `id`, if it has a version that this scan can see.
    fn copy(&mut self, memtable: &Memtable, id: u32) {
        let log = &memtable.log;
        if let Some(place) = memtable.index().and_then(|index| index.version(log, id, self.at)) {
            let (moment, record) = log.record(place);
            let value = record
                .value
                .map(|value| log.share(place, value).unwrap_or_else(|| self.copies.of(value)));
            self.copied.push_back((self.copies.of(log.key(place)), moment, value));
        }
    }

    fn fill(&mut self) {
        while self.copied.is_empty()
            && let Some(span) = self.rest.take()
        {
            let memtable = self.memtable.read();
            let (log, Some(index)) = (&memtable.log, memtable.index()) else { return };
            let ids = index.from(log, self.direction.entry(&span), self.direction);
            for (count, id) in ids.enumerate() {
                let key = index.key(log, id);
                if !self.direction.is_short_of(key, self.direction.exit(&span)) {
                    break;
                }
                if count == self.batch {
                    let edge = self.direction.opposite().past(key);
                    self.rest = Some(self.direction.rest(&span, &edge));
                    break;
                }
                self.copy(&memtable, id);
            }
            self.batch = (2 * self.batch).min(SLICE);
        }
    }
}

impl Source for LogCursor<'_> {
    fn key(&self) -> Option<&[u8]> {
        self.copied.front().map(|(key, ..)| &key[..])
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        let (_, moment, value) = &self.copied[0];
        Ok((*moment, Record { seq: moment.seq, value: value.as_deref() }))
    }

    fn keep(&self, _: &[u8]) -> Bytes {
        self.copied[0].2.clone().unwrap_or_default()
    }

    fn advance(&mut self) -> Step<()> {
        self.copied.pop_front();
        self.fill();
        Ok(())
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        let passed = self.copied.partition_point(|(key, ..)| self.direction.is_short_of(key, edge));
        self.copied.drain(..passed);
        self.rest = self.rest.as_ref().map(|rest| self.direction.rest(rest, edge));
        self.batch = self.batch.min(FIRST_BATCH);
        self.fill();
        Ok(())
    }
}
