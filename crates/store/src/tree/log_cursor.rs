//! Walks a memtable's keys for a scan, copying out a few at a time so that appends can go on.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::RwLock;

use super::copies::Copies;
use super::memtable::Memtable;
use super::merged::Source;
use super::read::View;
use crate::Seq;
use crate::table::{Direction, Edge, Moment, Record, Span, Step};

/// The most keys copied under one hold of the lock.
const BATCH: usize = 64;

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
    /// The log's keys in `span`, for a scan that wants about `limit`. The log must be
    /// [indexed](Self::indexed) as of `at`.
    pub fn log_cursor(
        &self,
        at: Seq,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Box<dyn Source + '_> {
        let mut cursor = Box::new(LogCursor {
            memtable: &self.memtable,
            at,
            direction,
            rest: Some(span.clone()),
            batch: limit.saturating_add(1).min(BATCH),
            copied: VecDeque::new(),
            copies: Copies::default(),
        });
        cursor.fill();
        cursor
    }
}

impl LogCursor<'_> {
    fn fill(&mut self) {
        while self.copied.is_empty()
            && let Some(span) = self.rest.take()
        {
            let memtable = self.memtable.read();
            let (log, Some(index)) = (&memtable.log, memtable.index()) else { return };
            let places;
            (places, self.rest) = index.within(log, &span, self.direction, self.batch, self.at);
            self.copied.reserve(places.len());
            for place in places {
                let (moment, Record { value, .. }) = log.record(place);
                let keep = |value| log.share(place, value).unwrap_or_else(|| self.copies.of(value));
                let value = value.map(keep);
                self.copied.push_back((self.copies.of(log.key(place)), moment, value));
            }
            self.batch = (2 * self.batch).min(BATCH);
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
        self.fill();
        Ok(())
    }
}
