//! Point reads and scans.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{RwLock, RwLockReadGuard};

use super::cover::Cover;
use super::gaps::{self, Gap, WORTH_A_JUMP};
use super::index::Need;
use super::memtable::{Memtable, indexed};
use super::merged::Merged;
use super::{Forest, TableSet};
use crate::table::{Direction, Edge, Moment, Reader, Record, Span, Step, key_hash};
use crate::{Item, Page, Scan, Seq, Versioned};

/// A tree at one instant. A flush or a merge after that changes nothing here.
pub(super) struct View<'a> {
    pub forest: &'a Forest,
    pub reader: Reader<'a>,
    pub tables: TableSet,
    pub flushed: Seq,
    pub memtable: Arc<RwLock<Memtable>>,
}

impl View<'_> {
    pub fn indexed(&self, at: Seq, need: Need) -> Step<RwLockReadGuard<'_, Memtable>> {
        indexed(&self.memtable, self.forest, (self.reader.shard, self.reader.access), at, need)
    }

    pub fn get(&self, key: &[u8], at: Seq) -> Step<Option<Versioned>> {
        let hash = key_hash(key);
        let mut below = Moment::default();
        let memtable = self.indexed(at, Need::Points)?;
        if let Some(index) = memtable.index() {
            let log = &memtable.log;
            below = index.deletes.below(key, at);
            if let Some(place) =
                index.find(log, key, hash).and_then(|id| index.version(log, id, at))
            {
                let (moment, Record { seq: version, value }) = log.record(place);
                let value = value.filter(|_| moment >= below);
                return Ok(value.map(|value| Versioned { value: log.keep(place, value), version }));
            }
        }
        drop(memtable);

        let mut tables = self.tables.runs().iter().filter_map(|run| run.find(key)).peekable();
        while let Some(table) = tables.next() {
            if table.horizon <= below.seq {
                continue;
            }
            let probe = self.reader.probe(table, key, hash, tables.peek().is_none())?;
            if let Some((version, value)) = probe.record {
                let value = value.filter(|_| Moment::of(version) >= below);
                return Ok(value.map(|value| Versioned { value, version }));
            }
            below = below.max(probe.below);
        }
        Ok(None)
    }

    pub fn scan(&self, scan: &Scan, at: Seq) -> Step<Page> {
        let end = scan.end.clone().map_or(Edge::End, Edge::Before);
        let span = Span { start: Edge::Before(scan.start.clone()), end };
        let direction = if scan.reverse { Direction::Reverse } else { Direction::Forward };
        let mut page = Page::default();
        if span.is_empty() {
            return Ok(page);
        }

        // Later appends must not show, or the scan would mix two states.
        let at = at.min(self.memtable.read().log.last_seq().max(self.flushed));
        let log = self.log_cursors(at, &span, direction, scan.limit)?;
        let memtable = self.indexed(at, Need::Order(0))?;
        let layers =
            memtable.index().iter().flat_map(|it| it.deletes.layers(at)).cloned().collect();
        let known = memtable.index().map(|index| index.gaps.list());
        drop(memtable);

        let runs = self.tables.runs();
        let mut keys = Merged::new(log, self.reader, runs, &span, direction)?;
        let mut cover = Cover::new(self.reader, layers, runs);
        let mut dead = DeadKeys { direction, at, streak: None, found: Vec::new() };
        page.entries.reserve(scan.limit.min(64));
        let mut bytes = 0;
        while let Some((key, source)) = keys.peek() {
            let (moment, record) = source.record()?;
            let piece = Some(cover.at(key)?).filter(|piece| moment < piece.below);
            if let (Some(value), None) = (record.value, piece) {
                dead.end_streak();
                let key = Bytes::copy_from_slice(key);
                if page.entries.len() == scan.limit || bytes > scan.max_bytes {
                    page.cursor = Some(key);
                    break;
                }
                bytes += key.len() + value.len();
                page.entries.push(Item { key, value: source.keep(value), version: record.seq });
                keys.advance(None)?;
            } else if let Some(gap) = known.as_ref().and_then(|known| dead.gap_at(known, key)) {
                keys.skip_to(direction.exit(&gap.span))?;
            } else {
                dead.walk(key);
                keys.advance(piece)?;
            }
        }
        dead.end_streak();
        if !dead.found.is_empty() {
            self.memtable.write().learn(dead.found, at);
        }
        Ok(page)
    }
}

/// The deleted keys that one scan meets.
struct DeadKeys {
    direction: Direction,
    at: Seq,
    streak: Option<Streak>,
    found: Vec<Gap>,
}

/// Deleted keys with no live one between them.
struct Streak {
    entry: Edge,
    last: Vec<u8>,
    count: u64,
}

impl DeadKeys {
    /// The known gap that holds `key`, if this scan may jump over it.
    fn gap_at<'g>(&mut self, known: &'g [Gap], key: &[u8]) -> Option<&'g Gap> {
        let gap = Some(&known[gaps::find(known, key)?]).filter(|gap| gap.since <= self.at)?;
        self.end_streak();
        // Starting from the gap's edge lets the two be joined.
        let entry = self.direction.exit(&gap.span).clone();
        self.streak = Some(Streak { entry, last: Vec::new(), count: 0 });
        Some(gap)
    }

    fn walk(&mut self, key: &[u8]) {
        let streak = self.streak.get_or_insert_with(|| Streak {
            entry: self.direction.opposite().past(key),
            last: Vec::new(),
            count: 0,
        });
        key.clone_into(&mut streak.last);
        streak.count += 1;
    }

    fn end_streak(&mut self) {
        if let Some(streak) = self.streak.take().filter(|streak| streak.count >= WORTH_A_JUMP) {
            let exit = self.direction.past(&streak.last);
            let (start, end) = match self.direction {
                Direction::Forward => (streak.entry, exit),
                Direction::Reverse => (exit, streak.entry),
            };
            self.found.push(Gap {
                span: Span { start, end },
                since: self.at,
                weight: streak.count,
            });
        }
    }
}
