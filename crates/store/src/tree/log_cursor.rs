//! Walks a memtable's keys for a scan, copying out a few at a time so that appends can go on.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::RwLock;

use super::index::SLICE;
use super::memtable::Memtable;
use super::merged::Source;
use crate::Seq;
use crate::table::{Direction, Edge, Moment, Record, Span, Step};

/// The most keys copied before the scan has shown that it wants more.
const FIRST_BATCH: usize = 32;

pub(super) struct LogCursor<'a> {
    memtable: &'a RwLock<Memtable>,
    at: Seq,
    direction: Direction,
    /// The keys not yet copied, if there may be any.
    rest: Option<Span>,
    batch: usize,
    copied: VecDeque<(Bytes, Moment, Option<Bytes>)>,
}

impl<'a> LogCursor<'a> {
    /// At the first key of `span`. The memtable must be ready for scans as of `at`.
    pub fn new(
        memtable: &'a RwLock<Memtable>,
        at: Seq,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Self {
        let (rest, batch) = (Some(span.clone()), limit.saturating_add(1).min(FIRST_BATCH));
        let mut cursor = Self { memtable, at, direction, rest, batch, copied: VecDeque::new() };
        cursor.fill();
        cursor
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
                if let Some(place) = index.version(log, id, self.at) {
                    let (moment, record) = log.record(place);
                    let value = record.value.map(|value| log.keep(place, value));
                    self.copied.push_back((Bytes::copy_from_slice(key), moment, value));
                }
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
