//! Scans.

use bytes::Bytes;

use super::aside::Aside;
use super::cover::Cover;
use super::gaps::{self, Gap, WORTH_A_JUMP};
use super::index::Need;
use super::merged::Merged;
use super::read::View;
use crate::table::{Direction, Edge, Span, Step};
use crate::{Item, Page, Scan, Seq};

impl View<'_> {
    pub fn scan(&self, scan: &Scan, at: Seq) -> Step<Page> {
        let end = scan.end.clone().map_or(Edge::End, Edge::Before);
        let span = Span { start: Edge::Before(scan.start.clone()), end };
        let direction = if scan.reverse { Direction::Reverse } else { Direction::Forward };
        if span.is_empty() {
            return Ok(Page::default());
        }

        // Later appends must not show, or the scan would mix two states.
        let at = at.min(self.memtable.read().log.last_seq().max(self.flushed));
        let memtable = self.indexed(at, Need::Order(0))?;
        let layers = memtable.index().into_iter().flat_map(|index| index.deletes.layers(at));
        let layers = layers.filter(|layer| layer.touches(&span)).cloned().collect();
        let known = memtable.index().map(|index| index.gaps.list());
        drop(memtable);

        let runs = self.tables.runs();
        let mut cover = Cover::within(self.reader, layers, runs, &span)?;
        let mut aside = Aside::recall(self.reader, &span, direction, scan.limit);
        loop {
            let mut sources = self.log_cursors(at, &span, direction, scan.limit)?;
            aside.open_others(runs, &mut cover, &mut sources)?;
            let mut dead = DeadKeys { direction, at, streak: None, found: Vec::new() };
            let known = known.as_deref().map_or(&[][..], Vec::as_slice);
            let page = walk(Merged::of(sources, direction), &mut cover, &mut dead, known, scan)?;
            if aside.confirm(page.cursor.as_deref(), &mut cover)? {
                if !dead.found.is_empty() {
                    self.memtable.write().learn(dead.found, at);
                }
                return Ok(page);
            }
        }
    }
}

/// Takes a page of the live `keys`.
fn walk(
    mut keys: Merged<'_>,
    cover: &mut Cover<'_>,
    dead: &mut DeadKeys,
    known: &[Gap],
    scan: &Scan,
) -> Step<Page> {
    let mut page = Page { entries: Vec::with_capacity(scan.limit.min(64)), cursor: None };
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
        } else if let Some(gap) = dead.gap_at(known, key) {
            keys.skip_to(dead.direction.exit(&gap.span))?;
        } else {
            dead.walk(key);
            keys.advance(piece)?;
        }
    }
    dead.end_streak();
    Ok(page)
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
