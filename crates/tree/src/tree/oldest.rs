//! Looks for a shard's oldest keys, in only the runs whose spans of versions reach back that far.

use super::merged::Merged;
use super::read::View;
use super::{Forest, Lookup, Reach, Run, Tree};
use crate::table::{Direction, Edge, Span, Step};
use crate::{Result, Seq};

/// A step ends after so many keys, or bytes of them and their values.
const STEP_KEYS: usize = 128;
const STEP_BYTES: usize = 64 << 10;

/// A search for a live key whose version is below some `seq`.
pub struct Oldest {
    /// It may leave out the versions below this.
    from: Seq,
    /// The keys that it has yet to pass.
    rest: Span,
    /// No live key that it has passed has a lower version.
    lowest: Seq,
    has_begun: bool,
}

/// How such a search ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// It has seen one.
    Due,
    /// None of its keys has a version below this.
    NoneBelow(Seq),
}

/// What one step of a search is asked.
struct Wanted<'a> {
    is_of_the_kind: &'a dyn Fn(&[u8]) -> bool,
    below: Seq,
    at: Seq,
}

impl Oldest {
    /// Among the keys that start with `prefix`, and whose versions are at least `from`. A key that is
    /// written after `head` is no older than that.
    pub fn new(prefix: &[u8], from: Seq, head: Seq) -> Self {
        let rest = Span { start: Edge::before(prefix), end: Edge::after_prefix(prefix.into()) };
        Self { from, rest, lowest: head + 1, has_begun: false }
    }

    /// The same from `start` on. It passes the keys strictly in order, so it stops at the first that it wants.
    pub fn in_order(mut self, start: &[u8]) -> Self {
        self.rest.start = self.rest.start.max(Edge::before(start));
        Self { has_begun: true, ..self }
    }

    /// The key that it has stopped at.
    pub fn stop(&self) -> Option<&[u8]> {
        self.rest.start.key().map(|it| &it[..])
    }
}

impl Tree {
    /// Takes `search` a few blocks on, for a key of a kind with a version `below` this. It gives
    /// `None` if it must go on.
    pub fn seek_oldest(
        &self,
        forest: &Forest,
        search: &mut Oldest,
        is_of_the_kind: &dyn Fn(&[u8]) -> bool,
        (below, at): (Seq, Seq),
    ) -> Result<Option<Found>> {
        let wanted = Wanted { is_of_the_kind, below, at };
        let stepped = self.read(forest, at, Reach::Disk, |view| view.step(search, &wanted))?;
        let Lookup::Found((lowest, rest)) = stepped else { return Ok(None) };
        (search.lowest, search.rest.start) = (search.lowest.min(lowest), rest);
        search.has_begun = true;
        Ok(match lowest < below {
            true => Some(Found::Due),
            false => search.rest.is_empty().then_some(Found::NoneBelow(search.lowest)),
        })
    }
}

impl View<'_> {
    /// Gives a bound on the versions that it has passed, and where it stopped. A bound that is
    /// below the wanted ones is a live key's version.
    fn step(&self, search: &Oldest, wanted: &Wanted<'_>) -> Step<(Seq, Edge)> {
        let runs = self.tables.runs();
        let runs = &runs[..runs.partition_point(|run| run.seq >= search.from)];
        let (old, young): (Vec<_>, Vec<_>) = runs.iter().partition(|it| it.lowest() < wanted.below);
        // Where keys keep expiring, the oldest run alone nearly always shows it. That matters if
        // the others are an earlier release's, whose spans are not known.
        if let (false, [_, .., oldest]) = (search.has_begun, &old[..]) {
            let (lowest, _) = self.pass(search, wanted, (false, &[oldest]), wanted.below)?;
            if lowest < wanted.below {
                return Ok((lowest, search.rest.start.clone()));
            }
        }
        let of_log = self.memtable.read().log.lowest_version();
        let is_log_old = of_log < wanted.below;
        let unread = young.iter().map(|run| run.lowest()).chain((!is_log_old).then_some(of_log));
        let bound = unread.fold(search.lowest.max(wanted.below), Seq::min);
        if old.is_empty() && !is_log_old {
            return Ok((bound, search.rest.end.clone()));
        }
        self.pass(search, wanted, (is_log_old, &old), bound)
    }

    /// Walks some keys of those `runs`, and perhaps of the log, and lowers the bound to theirs.
    fn pass(
        &self,
        search: &Oldest,
        wanted: &Wanted<'_>,
        (has_log, runs): (bool, &[&Run]),
        mut lowest: Seq,
    ) -> Step<(Seq, Edge)> {
        let (span, at, forward) = (&search.rest, wanted.at, Direction::Forward);
        let at = at.min(self.memtable.read().log.last_seq().max(self.flushed));
        let count = if search.has_begun { STEP_KEYS } else { 1 };
        let memtable = if has_log { self.indexed(at) } else { self.listed(at) }?;
        let mut cover = self.cover(memtable, at, self.tables.runs(), span)?;
        let log = Vec::from_iter(has_log.then(|| self.log_cursor(at, span, forward, count)));
        let mut keys = Merged::new(log, self.reader, runs.iter().copied(), span, forward, count)?;
        let (mut passed, mut bytes) = (0, 0);
        while let Some((key, source)) = keys.peek() {
            if passed == STEP_KEYS || bytes > STEP_BYTES {
                return Ok((lowest, Edge::before(key)));
            }
            let (moment, record) = source.record()?;
            let piece = cover.hiding(key, moment)?;
            if let (Some(value), None) = (record.value, piece) {
                (passed, bytes) = (passed + 1, bytes + key.len() + value.len());
                // A run that is not walked may have replaced it.
                if record.seq < lowest
                    && (wanted.is_of_the_kind)(key)
                    && self.get(key, at)?.is_some_and(|live| live.version == record.seq)
                {
                    lowest = record.seq;
                }
                if lowest < wanted.below {
                    return Ok((lowest, Edge::before(key)));
                }
            }
            keys.advance(piece)?;
        }
        Ok((lowest, span.end.clone()))
    }
}
