//! Several sorted sources as one, with the newest version of each key.

mod waiting;

use std::cmp::Ordering;

use bytes::Bytes;

pub(super) use waiting::Waiting;

use super::copies::Copies;
use super::cover::Piece;
use super::run::Run;
use crate::table::{Cursor, Direction, Edge, ExcerptCursor, Moment, Reader, Record, Span, Step};

/// Keys in the order of a walk, with one version of each.
pub(super) trait Source {
    /// The current key, or `None` at the end. The other methods need one.
    fn key(&self) -> Option<&[u8]>;
    /// See [`Cursor::is_at_ceiling`].
    fn is_at_ceiling(&self) -> bool {
        false
    }
    fn record(&self) -> Step<(Moment, Record<'_>)>;
    /// The current `value`, to keep.
    fn keep(&self, value: &[u8]) -> Bytes;
    /// The same for the current `key`.
    fn keep_key(&self, key: &[u8], copies: &mut Copies) -> Bytes {
        copies.of(key)
    }
    fn advance(&mut self) -> Step<()>;
    /// Goes on to the first key beyond `edge`, unless it is there already.
    fn skip_to(&mut self, edge: &Edge) -> Step<()>;
    /// Passes the current key, which `piece` deletes, and any more that it is sure to.
    fn skip_covered(&mut self, _piece: &Piece) -> Step<()> {
        self.advance()
    }
}

pub(super) struct Merged<'a> {
    direction: Direction,
    /// Newest first.
    sources: Vec<Box<dyn Source + 'a>>,
    /// The sources that have not ended, by key and then by age. There are few, and the first tends
    /// to stay first, so this beats a heap.
    order: Vec<usize>,
    /// Runs that are older than all the sources.
    waiting: Option<Waiting<'a>>,
    /// A source that keeps those runs waiting for as long as it is at a key.
    latest: Option<usize>,
}

impl<'a> Merged<'a> {
    /// The keys of `span` in the log's `sources` and the `runs` under them, for a caller that
    /// wants about `wanted` of them.
    pub fn new(
        mut sources: Vec<Box<dyn Source + 'a>>,
        reader: Reader<'a>,
        runs: impl IntoIterator<Item = &'a Run>,
        span: &Span,
        direction: Direction,
        wanted: usize,
    ) -> Step<Self> {
        for run in runs {
            let cursor = Cursor::new(reader, &run.tables, span, direction, wanted)?;
            if cursor.key().is_some() {
                sources.push(Box::new(cursor));
            }
        }
        Self::of(sources, None, direction)
    }

    /// The keys in the log's `sources`, and in the runs that are `waiting` under them.
    pub fn of(
        sources: Vec<Box<dyn Source + 'a>>,
        waiting: Option<Waiting<'a>>,
        direction: Direction,
    ) -> Step<Self> {
        let mut merged = Self { direction, sources, order: Vec::new(), waiting, latest: None };
        merged.sort()?;
        Ok(merged)
    }

    /// Adds a source that is older than all the others, before any key has been passed.
    pub fn lay_over(&mut self, source: impl Source + 'a) -> Step<()> {
        if let Some(mut waiting) = self.waiting.take() {
            while let Some((cursor, _)) = waiting.open(None)? {
                self.push(cursor);
            }
            self.waiting = Some(waiting);
        }
        self.push(source);
        self.pass_ceilings()
    }

    fn push(&mut self, source: impl Source + 'a) {
        self.order.insert(0, self.sources.len());
        self.sources.push(Box::new(source));
        self.sink(0);
    }

    /// The next key, and the source that has its newest version.
    pub fn peek(&self) -> Option<(&[u8], &dyn Source)> {
        let source = &*self.sources[*self.order.first()?];
        Some((source.key()?, source))
    }

    /// Passes the next key. If `piece` deletes it, each of its sources may pass more.
    pub fn advance(&mut self, deleted_by: Option<&Piece>) -> Step<()> {
        let key = self.sources[self.order[0]].key();
        self.waiting.iter_mut().zip(key).for_each(|(waiting, key)| waiting.pass(key));
        let others =
            self.order[1..].iter().take_while(|&&at| self.sources[at].key() == key).count();
        for place in (0..=others).rev() {
            let source = &mut self.sources[self.order[place]];
            match deleted_by {
                Some(piece) => source.skip_covered(piece)?,
                None => source.advance()?,
            }
            self.sink(place);
        }
        self.pass_ceilings()
    }

    pub fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        self.waiting.iter_mut().for_each(|waiting| waiting.skip_to(edge));
        for &at in &self.order {
            self.sources[at].skip_to(edge)?;
        }
        self.sort()
    }

    /// How many runs it has had no need to read.
    pub fn spared(&self) -> usize {
        let at_ceilings = self.sources.iter().filter(|source| source.is_at_ceiling()).count();
        at_ceilings + self.waiting.as_ref().map_or(0, |waiting| waiting.unopened)
    }

    /// A run is read only once the walk has come to its ceiling.
    fn pass_ceilings(&mut self) -> Step<()> {
        loop {
            let first = self.order.first().map(|&at| &*self.sources[at]);
            if first.is_some_and(Source::is_at_ceiling) {
                self.sources[self.order[0]].advance()?;
                self.sink(0);
                continue;
            }
            let latest = self.latest.map(|at| &self.sources[at]);
            let can_wait = latest.is_some_and(|it| it.key().is_some());
            let Some(waiting) = self.waiting.as_mut().filter(|_| !can_wait) else { return Ok(()) };
            let Some((mut cursor, is_latest)) = waiting.open(first.and_then(Source::key))? else {
                return Ok(());
            };
            if is_latest && cursor.is_at_ceiling() {
                cursor.advance()?;
            }
            self.latest = is_latest.then_some(self.sources.len());
            self.push(cursor);
        }
    }

    fn sort(&mut self) -> Step<()> {
        self.order.clear();
        self.order.extend(0..self.sources.len());
        (0..self.order.len()).rev().for_each(|place| self.sink(place));
        self.pass_ceilings()
    }

    /// Moves the source at `place` back among the sorted ones behind it, or out if it has ended.
    fn sink(&mut self, place: usize) {
        let at = self.order[place];
        let Some(key) = self.sources[at].key() else {
            self.order.remove(place);
            return;
        };
        let goes_first = |&other: &usize| {
            let order = self.direction.order(self.sources[other].key().unwrap_or_default(), key);
            order.then(other.cmp(&at)) == Ordering::Less
        };
        let passed = match &self.order[place + 1..] {
            [next, rest @ ..] if goes_first(next) => 1 + rest.partition_point(goes_first),
            _ => return,
        };
        self.order[place..=place + passed].rotate_left(1);
    }
}

impl Source for Cursor<'_> {
    fn key(&self) -> Option<&[u8]> {
        Cursor::key(self)
    }

    fn is_at_ceiling(&self) -> bool {
        Cursor::is_at_ceiling(self)
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        Cursor::record(self).map(|record| (Moment::of(record.seq), record))
    }

    fn keep(&self, value: &[u8]) -> Bytes {
        self.owner().slice_ref(value)
    }

    fn advance(&mut self) -> Step<()> {
        Cursor::advance(self)
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        Cursor::skip_to(self, edge)
    }

    fn skip_covered(&mut self, piece: &Piece) -> Step<()> {
        self.skip_below(piece.below.seq, &piece.reach)
    }
}

impl Source for ExcerptCursor<'_> {
    fn key(&self) -> Option<&[u8]> {
        ExcerptCursor::key(self)
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        let record = ExcerptCursor::record(self);
        Ok((Moment::of(record.seq), record))
    }

    fn keep(&self, value: &[u8]) -> Bytes {
        self.owner().slice_ref(value)
    }

    fn keep_key(&self, key: &[u8], _: &mut Copies) -> Bytes {
        self.keep(key)
    }

    fn advance(&mut self) -> Step<()> {
        ExcerptCursor::advance(self);
        Ok(())
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        while self.key().is_some_and(|key| self.direction.is_short_of(key, edge)) {
            ExcerptCursor::advance(self);
        }
        Ok(())
    }
}
