//! Walks a memtable's keys for a scan, copying out a few at a time so that appends can go on.

use std::ops::Range;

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
    copied: std::vec::IntoIter<Copied>,
    /// Their keys and values.
    bytes: Bytes,
}

struct Copied {
    key: Range<usize>,
    moment: Moment,
    value: Option<Value>,
}

enum Value {
    Copied(Range<usize>),
    /// It is too large to copy.
    Shared(Bytes),
}

impl View<'_> {
    /// The log's keys in `span`, for a scan that wants about `limit`. The log must be
    /// [scannable](Self::scannable) as of `at`.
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
            copied: Default::default(),
            bytes: Bytes::new(),
        });
        cursor.fill();
        cursor
    }
}

impl LogCursor<'_> {
    fn fill(&mut self) {
        while self.current().is_none()
            && let Some(span) = self.rest.take().filter(|rest| !rest.is_empty())
        {
            let memtable = self.memtable.read();
            let (log, Some(index)) = (&memtable.log, memtable.index()) else { return };
            let keys = index.within(log, &span, self.direction, self.batch, self.at);
            let last = keys.get(self.batch - 1);
            self.rest = last.map(|(key, _)| self.direction.rest(&span, &self.direction.past(key)));
            self.batch = (2 * self.batch).min(BATCH);

            // Each key and small value, in the order that they are to be copied.
            let (mut parts, mut len) = (Vec::with_capacity(2 * keys.len()), 0);
            let mut add = |part| {
                let start = len;
                len += <[u8]>::len(part);
                parts.push(part);
                start..len
            };
            let mut copied = Vec::with_capacity(keys.len());
            for (key, newest) in keys {
                let Some(place) = index.version(log, newest, self.at) else { continue };
                let (key, (moment, Record { value, .. })) = (add(key), log.record(place));
                let value = value.map(|value| match log.share(place, value) {
                    Some(shared) => Value::Shared(shared),
                    None => Value::Copied(add(value)),
                });
                copied.push(Copied { key, moment, value });
            }
            (self.copied, self.bytes) = (copied.into_iter(), parts.concat().into());
        }
    }

    fn current(&self) -> Option<&Copied> {
        self.copied.as_slice().first()
    }
}

impl Source for LogCursor<'_> {
    fn key(&self) -> Option<&[u8]> {
        self.current().map(|copied| &self.bytes[copied.key.clone()])
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        let Copied { moment, value, .. } = &self.copied.as_slice()[0];
        let value = value.as_ref().map(|value| match value {
            Value::Copied(range) => &self.bytes[range.clone()],
            Value::Shared(shared) => shared,
        });
        Ok((*moment, Record { seq: moment.seq, value }))
    }

    fn keep(&self, value: &[u8]) -> Bytes {
        match &self.copied.as_slice()[0].value {
            Some(Value::Shared(shared)) => shared.clone(),
            _ => self.bytes.slice_ref(value),
        }
    }

    fn keep_key(&self, key: &[u8], _: &mut Copies) -> Bytes {
        self.bytes.slice_ref(key)
    }

    fn advance(&mut self) -> Step<()> {
        self.copied.next();
        self.fill();
        Ok(())
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        while self.key().is_some_and(|key| self.direction.is_short_of(key, edge)) {
            self.copied.next();
        }
        self.rest = self.rest.as_ref().map(|rest| self.direction.rest(rest, edge));
        self.fill();
        Ok(())
    }
}
