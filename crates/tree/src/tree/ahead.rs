//! Finds the keys that an append must go after.
//!
//! A key that ends in 20 digits has a *number*, and is *ahead* while that is above the store's last
//! `seq`, as the keys of a conversation copied from an older store are. Few keys ever are, so the
//! log and each table note the highest number that was ahead when its key was put. While those
//! bounds are below a commit's `seq`, its appends need not look at any key.

use std::ops::RangeInclusive;

use super::read::View;
use super::run::Run;
use super::{Forest, Lookup, Reach, Tree};
use crate::commit::{NUMBER_DIGITS, Number, numbered_key, split_number};
use crate::table::{Cursor, Direction, Edge, Span, Step, Stop, overlapping};
use crate::{Result, Scan, Seq};

/// A search that must be quick passes at most this many keys of other forms.
const QUICK_STEPS: usize = 16;

/// The byte that follows the digits.
const ABOVE_DIGITS: &[u8] = b":";

impl Tree {
    /// Whether any key may have a number of `seq` or more. It reads no table.
    pub fn may_reach(&self, forest: &Forest, seq: Seq, reach: Reach) -> Result<Lookup<bool>> {
        self.read(forest, Seq::MAX, reach, |view| {
            let in_tables = view.tables.totals().ahead >= seq || view.tables.numbers.reach(seq);
            Ok(in_tables || view.memtable.read().log.ahead() >= seq)
        })
    }

    /// The highest number that follows `prefix` in a key, or did, if it is in `numbers`. Those start at
    /// the next `seq`, and no live key is above them.
    pub fn last_number(
        &self,
        forest: &Forest,
        prefix: &[u8],
        numbers: RangeInclusive<Number>,
        reach: Reach,
    ) -> Result<Lookup<Option<Number>>> {
        self.read(forest, Seq::MAX, reach, |view| {
            let live = view.last_number(prefix, numbers.clone())?;
            let (flushed, logged) =
                (&view.tables.numbers, view.memtable.read().log.numbers().clone());
            let last = live.max(flushed.of(prefix)).max(logged.of(prefix));
            Ok(last.filter(|it| it >= numbers.start()).map(|it| logged.bound(flushed.bound(it))))
        })
    }

    /// The highest count below 10^9 whose prefix it has forgotten, or 0. It reads no table.
    pub fn forgotten_count(&self, forest: &Forest, reach: Reach) -> Result<Lookup<Seq>> {
        self.read(forest, Seq::MAX, reach, |view| {
            let logged = view.memtable.read().log.numbers().forgotten();
            Ok(logged.max(view.tables.numbers.forgotten()))
        })
    }

    /// A `seq` above which no append can repeat a count that a key has had here.
    pub fn highest_count(&self, forest: &Forest) -> Result<Seq> {
        let (view, _turn) = self.passing_view(forest)?;
        let logged = view.memtable.read().log.numbers().highest_count();
        Ok(logged.max(view.tables.numbers.highest_count()))
    }
}

impl View<'_> {
    fn last_number(&self, prefix: &[u8], numbers: RangeInclusive<Number>) -> Step<Option<Number>> {
        if numbers.is_empty() {
            return Ok(None);
        }
        let (start, seq) = (numbered_key(prefix, *numbers.start()), *numbers.start() as Seq);
        let end = [&numbered_key(prefix, *numbers.end())[..], b"\0"].concat();
        let mut scan = Scan::range(self.reader.shard, start, end).reverse().limit(1);
        let memtable = self.memtable.read();
        let (at, mut possible) = (memtable.log.last_seq(), memtable.log.ahead() >= seq);
        drop(memtable);
        for run in self.tables.runs() {
            possible = possible || self.may_hold(run, &scan, seq)?;
        }
        let mut steps = if self.reader.access.is_quick() { QUICK_STEPS } else { usize::MAX };
        while possible && let Some(found) = self.page(&scan, at.max(self.flushed))?.entries.pop() {
            match split_number(&found.key) {
                Some((before, number)) if before == prefix => return Ok(Some(number)),
                _ => scan.end = Some(end_below(&found.key, prefix.len()).into()),
            }
            steps = steps.checked_sub(1).ok_or(Stop::NeedsDisk)?;
        }
        Ok(None)
    }

    /// Whether `run` may have a key that is ahead in the range of `scan`. A table of format 1 has
    /// no bound, but its ceilings usually answer this without a block being read.
    fn may_hold(&self, run: &Run, scan: &Scan, seq: Seq) -> Step<bool> {
        let end = scan.end.clone().map_or(Edge::End, Edge::Before);
        let span = Span { start: Edge::Before(scan.start.clone()), end };
        if overlapping(&run.tables, &span).iter().all(|table| table.ahead < seq) {
            return Ok(false);
        }
        let cursor = Cursor::new(self.reader, &run.tables, &span, Direction::Reverse, 1)?;
        Ok(cursor.key().is_some_and(|key| span.contains(key)))
    }
}

/// Where to go on from `key`, which has a digit at `start` but no number there. The end that it
/// gives is below `key` and its like, and above every lower key that has a number there.
fn end_below(key: &[u8], start: usize) -> Vec<u8> {
    let digits =
        key[start..].iter().take(NUMBER_DIGITS).take_while(|it| it.is_ascii_digit()).count();
    let (head, rest) = key.split_at(start + digits);
    let tail = match digits {
        NUMBER_DIGITS => b"\0",
        _ if rest >= ABOVE_DIGITS => ABOVE_DIGITS,
        _ => b"",
    };
    [head, tail].concat()
}
