//! Scans.

use parking_lot::RwLockReadGuard;

use super::copies::Copies;
use super::cover::Cover;
use super::expiry::Floors;
use super::gaps::{self, Gap, WORTH_A_JUMP};
use super::memtable::Memtable;
use super::merged::{Merged, Waiting};
use super::prefetch::prefetched_tables;
use super::read::View;
use super::recall::Question;
use super::run::Run;
use crate::table::{Direction, Edge, Excerpt, Span, Step, Stop};
use crate::{Item, Page, Scan, Seq};

/// A walk that must be quick gives up at this many deleted keys in a row.
const QUICK_DEAD_KEYS: u64 = 2048;

/// What a walk over some of the runs found.
#[derive(Default)]
struct Walk {
    page: Page,
    /// The entry at its cursor.
    next: Option<Item>,
    /// The lowest version of the page's entries and its cursor, if it has any.
    oldest: Option<Seq>,
    /// Stretches with no live key.
    gaps: Vec<Gap>,
    /// How many of the runs it had no need to read.
    spared: usize,
}

impl View<'_> {
    pub fn scan(&self, scan: &Scan, at: Seq, rollbacks: u64) -> Step<Page> {
        // Later appends must not show, or the scan would mix two states.
        let last = at.min(self.memtable.read().log.last_seq().max(self.flushed));
        let walk = match self.tables.runs() {
            runs @ ([] | [_]) => self.walk(scan, last, runs, None)?,
            _ => {
                let question = Question::of(scan, rollbacks);
                match self.walk_excerpt(scan, &question, last)? {
                    Some(walk) => walk,
                    None => self.walk_recalled(scan, &question, last)?,
                }
            }
        };
        if !walk.gaps.is_empty() {
            self.memtable.write().learn(walk.gaps, last);
        }
        Ok(walk.page)
    }

    /// Walks what an earlier scan found and what has been written since, if those are enough.
    fn walk_excerpt(&self, scan: &Scan, question: &Question<'_>, at: Seq) -> Step<Option<Walk>> {
        let excerpt = self.reader.cache.excerpt(question.tag).filter(|it| it.seq <= at);
        let Some((runs, excerpt)) = excerpt.and_then(|it| Some((self.tables.after(it.seq)?, it)))
        else {
            return Ok(None);
        };
        excerpt.prefetch();
        let walk = self.walk(scan, at, runs, Some(&excerpt))?;
        if !excerpt.covers(walk.page.cursor.as_deref(), direction(scan)) {
            return Ok(None);
        }
        if !runs.is_empty() {
            self.keep_excerpt(question, &walk, at);
        }
        Ok(Some(walk))
    }

    /// Walks the newer runs alone, if an earlier scan has shown that they are enough.
    fn walk_recalled(&self, scan: &Scan, question: &Question<'_>, at: Seq) -> Step<Walk> {
        let (runs, recall) = (self.tables.runs(), self.forest.recall());
        let fact = recall.get(question, at);
        let mut newer = fact.map_or(runs, |fact| fact.runs(runs));
        let mut walk = self.walk(scan, at, newer, None)?;
        if newer.len() < runs.len() && !fact.is_some_and(|it| it.covers(question, &walk.page)) {
            (newer, walk) = (runs, self.walk(scan, at, runs, None)?);
        }
        let learned = question.fact(&walk.page, walk.oldest, at);
        if let Some(learned) = learned.filter(|it| it.runs(runs).len() + walk.spared < runs.len()) {
            recall.learn(learned);
        }
        if newer.len() > walk.spared + 1 {
            self.keep_excerpt(question, &walk, at);
        }
        Ok(walk)
    }

    fn keep_excerpt(&self, question: &Question<'_>, walk: &Walk, at: Seq) {
        if let Some(excerpt) = Excerpt::of(&walk.page.entries, walk.next.as_ref(), at) {
            self.reader.cache.keep_excerpt(question.tag, excerpt);
        }
    }

    /// What the log and `runs` hide of `span`. It unlocks the log before it reads a table.
    pub fn cover<'a>(
        &'a self,
        memtable: RwLockReadGuard<'_, Memtable>,
        at: Seq,
        runs: &'a [Run],
        span: &Span,
    ) -> Step<Cover<'a>> {
        let layers = memtable.index().map_or(Vec::new(), |index| index.deletes.touching(span, at));
        let logged = memtable.index().map(|index| index.floors.clone()).unwrap_or_default();
        let floors = Floors { flushed: self.tables.expiry.clone(), logged: (logged, at) };
        drop(memtable);
        Ok(Cover::within(self.reader, layers, runs, span)?.with(floors))
    }

    fn walk(&self, scan: &Scan, at: Seq, runs: &[Run], under: Option<&Excerpt>) -> Step<Walk> {
        let end = scan.end.clone().map_or(Edge::End, Edge::Before);
        let span = Span { start: Edge::Before(scan.start.clone()), end };
        let direction = direction(scan);
        if span.is_empty() {
            return Ok(Walk::default());
        }

        let prefix = span.prefix();
        self.reader.cache.sieves.note_scan(prefix);
        runs.iter().for_each(|run| run.prefetch_any(prefix));
        let memtable = self.scannable(prefix, at)?;
        let known = memtable.index().and_then(|index| index.gaps.list());
        let cover = self.cover(memtable, at, runs, &span)?;
        let log = vec![self.log_cursor(at, &span, direction, scan.limit)];
        let mut keys = match Waiting::new(self.reader, runs, &span, direction, scan.limit) {
            Some(mut waiting) => {
                // An earlier page of counted ids passes over the runs that follow its first key's.
                // That key's block is one that the scan needs.
                let is_earlier = waiting.starts_within() && runs.iter().any(Run::has_stretches);
                if let Some(end) = scan.end.as_ref().filter(|_| is_earlier) {
                    let key = end.slice_ref(end.strip_suffix(b"\0").unwrap_or(end));
                    waiting.above =
                        self.find(&key, at, runs)?.and_then(|(_, run)| Some((key, run?)));
                }
                Merged::of(log, Some(waiting), direction)?
            }
            None => {
                let likely = Vec::from_iter(runs.iter().filter(|run| run.may_have_any(prefix)));
                if let Some(key) = direction.entry(&span).key() {
                    prefetched_tables(likely.iter().copied(), key, None);
                }
                Merged::new(log, self.reader, likely, &span, direction, scan.limit)?
            }
        };
        if let Some(excerpt) = under {
            keys.lay_over(excerpt.cursor(direction))?;
        }
        let most = if self.reader.access.is_quick() { QUICK_DEAD_KEYS } else { u64::MAX };
        let dead = DeadKeys { direction, at, most, streak: None, found: Vec::new() };
        take_page(keys, cover, dead, known.as_deref().map_or(&[], Vec::as_slice), scan)
    }
}

fn direction(scan: &Scan) -> Direction {
    if scan.reverse { Direction::Reverse } else { Direction::Forward }
}

/// Takes a page of the live `keys`.
fn take_page(
    mut keys: Merged<'_>,
    mut cover: Cover<'_>,
    mut dead: DeadKeys,
    known: &[Gap],
    scan: &Scan,
) -> Step<Walk> {
    let mut page = Page { entries: Vec::with_capacity(scan.limit.min(64)), cursor: None };
    let (mut bytes, mut oldest, mut next, mut copies) = (0, None, None, Copies::default());
    while let Some((key, source)) = keys.peek() {
        let (moment, record) = source.record()?;
        let piece = cover.hiding(key, moment)?;
        if let (Some(value), None) = (record.value, piece) {
            dead.end_streak();
            oldest = Some(record.seq.min(oldest.unwrap_or(Seq::MAX)));
            let (key, value) = (source.keep_key(key, &mut copies), source.keep(value));
            let item = Item { key, value, version: record.seq };
            if page.entries.len() == scan.limit || bytes > scan.max_bytes {
                (page.cursor, next) = (Some(item.key.clone()), Some(item));
                break;
            }
            bytes += item.key.len() + item.value.len();
            page.entries.push(item);
            keys.advance(None)?;
        } else if let Some(gap) = dead.gap_at(known, key) {
            keys.skip_to(dead.direction.exit(&gap.span))?;
        } else {
            dead.walk(key)?;
            keys.advance(piece)?;
        }
    }
    dead.end_streak();
    Ok(Walk { page, next, oldest, gaps: dead.found, spared: keys.spared() })
}

/// The deleted keys that one scan meets.
struct DeadKeys {
    direction: Direction,
    at: Seq,
    /// The longest streak that it may walk.
    most: u64,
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

    fn walk(&mut self, key: &[u8]) -> Step<()> {
        let streak = self.streak.get_or_insert_with(|| Streak {
            entry: self.direction.opposite().past(key),
            last: Vec::new(),
            count: 0,
        });
        key.clone_into(&mut streak.last);
        streak.count += 1;
        if streak.count > self.most { Err(Stop::NeedsDisk) } else { Ok(()) }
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
