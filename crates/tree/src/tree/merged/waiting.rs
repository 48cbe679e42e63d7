//! The runs that a scan of one owner's keys has yet to open.
//!
//! The latest messages of a conversation lie in a few of the newest runs. So a scan opens only those
//! that list the conversation, and in reverse only once it has come down to their ids.

use bytes::Bytes;

use crate::Seq;
use crate::table::{
    Cursor, Direction, Edge, HighestId, Listing, OwnerScan, Reader, Span, Step, overlapping,
};
use crate::tree::Run;
use crate::tree::prefetch::{TOGETHER, prefetched_tables};

pub(in crate::tree) struct Waiting<'a> {
    reader: Reader<'a>,
    direction: Direction,
    wanted: usize,
    owner: OwnerScan,
    /// The keys that the scan has yet to pass, but for the `passed` one.
    rest: Span,
    passed: Option<Vec<u8>>,
    /// Oldest first, each with the highest id in it and in those before it.
    runs: Vec<(&'a Run, HighestId)>,
    /// Those, and the runs that it has passed over.
    pub(super) unopened: usize,
    /// A live key that is at or above all of a reverse scan's, and its run.
    pub above: Option<(Bytes, Seq)>,
    /// The runs from this one on have had their directories prefetched.
    prefetched: usize,
    has_opened: bool,
}

impl<'a> Waiting<'a> {
    /// `None` if the keys of `span` have no one owner.
    pub fn new(
        reader: Reader<'a>,
        runs: &'a [Run],
        span: &Span,
        direction: Direction,
        wanted: usize,
    ) -> Option<Self> {
        let owner = OwnerScan::of(span, runs.first()?.tables.first()?.bands.forms)?;
        runs.iter().for_each(Run::prefetch);
        let (mut list, mut highest) = (Vec::with_capacity(runs.len()), HighestId::default());
        list.extend(runs.iter().rev().filter_map(|run| {
            highest = highest.max(owner.highest(run.sketch())?);
            Some((run, highest))
        }));
        let (rest, unopened) = (span.clone(), runs.len());
        Some(Self {
            reader,
            direction,
            wanted,
            owner,
            rest,
            passed: None,
            prefetched: list.len(),
            runs: list,
            unopened,
            above: None,
            has_opened: false,
        })
    }

    /// Whether the scan is in reverse, and starts below the end of its owner's keys.
    pub fn starts_within(&self) -> bool {
        self.direction == Direction::Reverse && self.owner.has_end()
    }

    /// Notes that the scan is done with `key`.
    pub(super) fn pass(&mut self, key: &[u8]) {
        key.clone_into(self.passed.get_or_insert_default());
    }

    /// Notes that the scan is done with the keys short of `edge`.
    pub(super) fn skip_to(&mut self, edge: &Edge) {
        self.rest = self.direction.rest(&self.rest, edge);
    }

    /// Opens the next run that has anything, unless `key` comes before all of theirs. The flag says
    /// that the runs still waiting have no live key before that one's last.
    pub(super) fn open(&mut self, key: Option<&[u8]>) -> Step<Option<(Cursor<'a>, bool)>> {
        let id = key.filter(|_| self.direction == Direction::Reverse).map(|key| self.owner.id(key));
        while let Some((run, _)) = self.runs.pop_if(|(_, highest)| id <= Some(*highest)) {
            if let Some(passed) = self.passed.take() {
                self.skip_to(&self.direction.past(&passed));
            }
            self.prefetch(run);
            if !run.may_have_any(self.rest.prefix()) {
                continue;
            }
            let listing = match overlapping(&run.tables, &self.rest) {
                [] => Listing::Nothing,
                [table] => self.reader.listing(table, &self.owner, &self.rest)?,
                _ => Listing::Keys,
            };
            let is_forward = self.direction == Direction::Forward;
            if listing == Listing::LatestKeys && is_forward && self.has_earlier(run)? {
                self.runs.clear();
            }
            let is_latest = listing == Listing::LatestKeys && !is_forward;
            if listing == Listing::Nothing || (is_latest && self.is_later(run)) {
                continue;
            }
            let cursor =
                Cursor::new(self.reader, &run.tables, &self.rest, self.direction, self.wanted)?;
            self.unopened -= 1;
            if std::mem::replace(&mut self.has_opened, true) && self.reader.cache.is_outgrown() {
                run.note_detours(1);
            }
            return Ok(Some((cursor, is_latest)));
        }
        Ok(None)
    }

    /// Overlaps the ways to the directories of `next`, which was just taken, and of those that follow it.
    fn prefetch(&mut self, next: &Run) {
        if let Some(key) = self.rest.start.key().filter(|_| self.runs.len() < self.prefetched) {
            self.prefetched = self.runs.len().saturating_sub(TOGETHER - 1);
            let runs = self.runs[self.prefetched..].iter().map(|it| it.0).chain([next]);
            let unsieved = runs.filter(|run| run.sieve().is_none());
            prefetched_tables(unsieved, key, Some(self.owner.hash));
        }
    }

    /// Whether the one table that `run` has for the scan also speaks for a key above the scan's, which
    /// an older run has. If its keys follow the older runs', they are all beyond that one.
    fn is_later(&self, run: &Run) -> bool {
        let (table, above) = (&overlapping(&run.tables, &self.rest)[0], self.above.as_ref());
        above.is_some_and(|(key, seq)| *seq < run.seq && table.span.contains(key))
    }

    /// Whether the one table that `run` has for the scan has a key of its owner below the scan's.
    fn has_earlier(&self, run: &'a Run) -> Step<bool> {
        let end = self.rest.start.clone();
        let Some(start) = end.key().map(|key| Edge::Before(key.slice(..self.owner.name_len())))
        else {
            return Ok(false);
        };
        let (table, span) = (overlapping(&run.tables, &self.rest), Span { start, end });
        let mut cursor = Cursor::new(self.reader, table, &span, Direction::Reverse, 1)?;
        if cursor.is_at_ceiling() {
            cursor.advance()?;
        }
        Ok(cursor.key().is_some())
    }
}
