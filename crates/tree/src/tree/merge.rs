//! Merges neighbouring runs into one, a table at a time.
//!
//! Each step writes the next stretch of keys as one table, puts it in the newest of the runs, and
//! takes that stretch away from the old tables. So the set is whole after every step, an old table
//! goes as soon as the merge has passed it, and a merge of any size needs only a few tables of
//! spare disk. A merge that a crash cut short needs no repair.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::cover::Cover;
use super::expiry::Expiry;
use super::merged::{Merged, Waiting};
use super::output::{Input, discard};
use super::run::Run;
use super::{Forest, Output, TableSet, Tree};
use crate::table::{Access, Backdrop, Direction, Edge, Reader, Span, Step, TableMeta, overlapping};
use crate::{Result, Seq, ShardId};

/// A merge in progress. Others may run beside it, on other runs.
#[derive(Clone, Debug)]
pub struct Merge {
    /// The runs, by their `seq`.
    pub runs: RangeInclusive<Seq>,
    /// Whether the run that it makes is to stay as it is until it expires.
    pub seals: bool,
    /// Whether it is a sweep, which also leaves out what newer runs have deleted.
    pub is_sweep: bool,
    /// Whether it was begun with all the runs, to be rid of what is deleted. Newer runs and floors
    /// may come while it runs, and then take over from deletes that it has yet to reach.
    pub is_whole: bool,
    /// The keys below this are done.
    from: Edge,
    /// The floors that will have nothing left to hide once it is done.
    clears: Expiry,
}

/// One step of a merge, not yet part of the tree.
pub struct Stretch {
    span: Span,
    tables: Vec<TableMeta>,
    is_oldest: bool,
    /// See [`Merge::clears`].
    clears: Expiry,
    /// How many tables the merge had left when the step began.
    inputs: usize,
    /// Bytes of new tables. The others were moved as they are.
    pub written: u64,
}

impl Stretch {
    /// Removes the file that it wrote.
    pub fn discard(self, forest: &Forest, shard: ShardId) {
        if self.written > 0 {
            self.tables.iter().for_each(|table| discard(forest, table.name(shard)));
        }
    }
}

impl Merge {
    /// A merge of `runs`, which are neighbours, newest first.
    pub fn of(runs: &[Run]) -> Self {
        Self {
            runs: runs[runs.len() - 1].seq..=runs[0].seq,
            seals: false,
            is_sweep: false,
            is_whole: false,
            from: Edge::START,
            clears: Expiry::default(),
        }
    }

    /// Whether every key has been merged.
    pub fn is_done(&self) -> bool {
        self.from == Edge::End
    }

    /// Whether no run of `tables` is older than its own.
    pub fn takes_oldest(&self, tables: &TableSet) -> bool {
        tables.window(&self.runs).1
    }

    /// Bytes of `tables` that it has yet to pass.
    pub fn bytes_left(&self, tables: &TableSet) -> u64 {
        self.remaining(tables.window(&self.runs).0).map(|table| table.size).sum()
    }

    /// The most bytes that it can have written and not yet freed, with tables of `table_bytes`.
    /// Each run has one table that is partly passed.
    pub fn peak_bytes(&self, tables: &TableSet, table_bytes: u64) -> u64 {
        let largest = |run: &Run| run.tables.iter().map(|table| table.size).max();
        let partly_passed: u64 = tables.window(&self.runs).0.iter().filter_map(largest).sum();
        self.bytes_left(tables).min(partly_passed + table_bytes)
    }

    /// The most memory that its largest entries take in a step: a block of each run, and a few copies
    /// on the way out. A block holds at least one entry, however large.
    pub fn entry_memory(&self, tables: &TableSet) -> u64 {
        let largest = |run: &Run| run.tables.iter().map(|table| u64::from(table.largest)).max();
        let of_runs = tables.window(&self.runs).0.iter().filter_map(largest);
        of_runs.clone().sum::<u64>() + 4 * of_runs.max().unwrap_or(0)
    }

    /// Whether `stretch` still fits `tables`. If an input expired during the step, the delete that
    /// hid it may be gone too, and the step's copy of it would come back to life.
    pub fn accepts(&self, stretch: &Stretch, tables: &TableSet) -> bool {
        self.remaining(tables.window(&self.runs).0).count() == stretch.inputs
    }

    /// `tables` after the step that made `stretch`, which it must accept.
    pub fn apply(&mut self, stretch: Stretch, tables: &TableSet) -> TableSet {
        let rest = tables.without(&self.runs, &stretch.span);
        (self.from, self.clears) = (stretch.span.end, stretch.clears);
        let next = rest.with(*self.runs.end(), stretch.tables, stretch.is_oldest);
        if self.is_done() { next.forgetting(&self.clears) } else { next }
    }

    fn remaining<'a>(&self, runs: &'a [Run]) -> impl Iterator<Item = &'a TableMeta> {
        runs.iter().flat_map(|run| run.tables.iter()).filter(|table| table.span.end > self.from)
    }
}

impl Tree {
    /// Does the next step of `merge`. The tree is unchanged.
    pub fn merge_step(
        &self,
        forest: &Forest,
        merge: &Merge,
        output: &Output<'_>,
    ) -> Result<Stretch> {
        let (set, _) = self.tables();
        let (runs, is_oldest) = set.window(&merge.runs);
        let mut remaining: Vec<&TableMeta> = merge.remaining(runs).collect();
        remaining.sort_by(|left, right| left.span.start.cmp(&right.span.start));
        // Runs that are flushed after the first step have no version under its floors.
        let begins_whole = merge.from == Edge::START && runs.len() == set.depth();
        let clears = if begins_whole { &set.expiry } else { &merge.clears }.clone();
        let (others, older) =
            set.runs().split_at(set.runs().partition_point(|run| run.seq >= *merge.runs.start()));
        let newer = &others[..others.len() - runs.len()];
        // Once a newer range delete covers a tombstone's table, that table is dropped unmerged.
        let may_be_hidden = |span: &Span| {
            let mut newer = newer.iter().flat_map(|run| overlapping(&run.tables, span));
            set.expiry.touches(span) || newer.any(|table| table.has_ranges)
        };

        // A table that overlaps no other has nothing to gain from being written again.
        let mut reached = &Edge::START;
        let stays = remaining.iter().enumerate().map(|(at, table)| {
            let alone = *reached <= table.span.start
                && remaining.get(at + 1).is_none_or(|next| table.span.end <= next.span.start);
            reached = reached.max(&table.span.end);
            let is_large =
                table.size >= output.table_bytes / 2 || runs.len() == 1 || remaining.len() == 1;
            let has_garbage = table.has_deletes()
                || clears.touches(&table.span)
                || (merge.is_whole && may_be_hidden(&table.span));
            alone && is_large && !merge.is_sweep && !table.clipped && !(is_oldest && has_garbage)
        });
        let stays: Vec<bool> = stays.collect();
        let moves = stays.first().is_none_or(|&stays| stays);
        let count = stays.iter().take_while(|&&stays| stays == moves).count();
        let end = remaining.get(count).map_or(Edge::End, |table| table.span.start.clone());
        let span = Span { start: merge.from.clone(), end };
        let inputs = remaining.len();
        if moves {
            let tables = remaining[..count].iter().map(|&table| table.clone()).collect();
            return Ok(Stretch { span, tables, is_oldest: false, clears, inputs, written: 0 });
        }

        let reader = forest.reader(self.shard, Access::Once);
        let keys = Merged::new(Vec::new(), reader, runs, &span, Direction::Forward, usize::MAX)?;
        let cover = |runs| Cover::new(reader, Vec::new(), runs).with(set.expiry.clone());
        let backdrop = &Backdrop::new(set.forms(), older.iter().flat_map(|run| run.tables.iter()));
        let with_newer =
            (merge.is_sweep || (merge.is_whole && !newer.is_empty())).then(|| cover(others));
        // A look that fails only costs reads, and must not keep new runs from merging.
        let (looker, may_look) = (forest.reader(self.shard, Access::Disk), Cell::new(true));
        let is_above_older = &|owner: &[u8], key: &[u8]| {
            let look = || is_above(looker, older, owner, key).inspect_err(|_| may_look.set(false));
            may_look.get() && look().unwrap_or(false)
        };
        let mut input =
            Input { keys, cover: cover(runs), with_newer, is_oldest, is_above_older, backdrop };
        let (table, end) = output.write_table(forest, self.shard, &mut input, &span)?;
        let written = table.as_ref().map_or(0, |table| table.size);
        Ok(Stretch {
            span: Span { end, ..span },
            tables: Vec::from_iter(table),
            is_oldest,
            clears,
            inputs,
            written,
        })
    }

    /// The ids of tables in which range deletes have left nothing. It reads no data.
    pub fn expired(&self, forest: &Forest) -> Result<Vec<u64>> {
        let (set, _) = self.tables();
        let reader = forest.reader(self.shard, Access::Once);
        let mut expired = Vec::new();
        for (newer, run) in set.runs().iter().enumerate() {
            let mut cover = Cover::new(reader, Vec::new(), &set.runs()[..newer]);
            'tables: for table in run.tables.iter() {
                let mut edge = table.span.start.clone();
                while let Some(key) = edge.key().filter(|_| edge < table.span.end) {
                    let piece = cover.at(key)?;
                    if piece.below.seq < table.horizon {
                        continue 'tables;
                    }
                    edge = piece.reach.end.clone();
                }
                expired.push(table.id);
            }
        }
        Ok(expired)
    }
}

/// Whether `key` is above every live key of its `owner` in `runs`.
fn is_above(reader: Reader<'_>, runs: &[Run], owner: &[u8], key: &[u8]) -> Step<bool> {
    let span = Span { start: Edge::before(owner), end: Edge::after_prefix(owner.to_vec()) };
    let Some(waiting) = Waiting::new(reader, runs, &span, Direction::Reverse, 1) else {
        return Ok(runs.is_empty());
    };
    let keys = Merged::of(Vec::new(), Some(waiting), Direction::Reverse)?;
    Ok(keys.peek().is_none_or(|(highest, _)| highest < key))
}
