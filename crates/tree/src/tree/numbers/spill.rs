//! Moves numbers from the manifest into tables, and keeps those few.
//!
//! The flush that spills them also merges them with the newest runs, so that each run is over
//! twice the one above it. A number is thus written a few times, and found in a few reads.

use std::ops::Range;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use shardroot_types::numbers::PrefixId;

use super::layer::Entries;
use super::{Contents, Numbers};
use crate::commit::Number;
use crate::format::Name;
use crate::table::{
    Access, Backdrop, Cursor, Direction, Edge, Reader, Record, Sought, Span, Step, TableMeta,
    Writer, key_hash,
};
use crate::tree::log::Log;
use crate::tree::output::discard;
use crate::tree::{Forest, Output, Run, Totals};
use crate::{Error, Seq, ShardId};

/// The most prefixes that the manifest lists for a shard. So few are not worth a file.
const LISTED: usize = if cfg!(test) { 4 } else { 64 };

/// The most that a flush gathers in memory, but for those of one commit.
pub(super) const HELD: usize = if cfg!(test) { 8 } else { 1 << 15 };

/// A run joins a merge unless it is over this many times all that is newer.
const RATIO: u64 = 2;

/// About what a number takes in a table.
const RECORD_BYTES: u64 = 30;

/// A run whose keys are ids, and whose values are numbers: big-endian, with no leading zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Spilled {
    /// Its numbers held at its `seq`.
    pub run: Run,
    /// None of them is higher.
    pub most: Number,
}

impl Spilled {
    pub fn get(&self, reader: Reader<'_>, id: &PrefixId) -> Step<Option<Number>> {
        let key = id.to_bytes();
        let Some(table) = self.run.find(&key) else { return Ok(None) };
        let sought = Sought::new(&key, key_hash(&key), table.bands.forms);
        if !reader.may_have(table, &sought, false)? {
            return Ok(None);
        }
        let found = reader.find(table, &sought)?;
        found.map(|it| number(it.1.as_deref()).ok_or_else(|| reader.malformed(table))).transpose()
    }

    pub fn entries<'a>(&'a self, reader: Reader<'a>, ids: &Range<PrefixId>) -> Step<Entries<'a>> {
        let [start, end] = [ids.start, ids.end].map(|id| Edge::before(&id.to_bytes()));
        let (tables, span) = (&self.run.tables, Span { start, end });
        let mut cursor = Cursor::new(reader, tables, &span, Direction::Forward, usize::MAX)?;
        let mut next = move || {
            let Some((table, key)) = cursor.table().zip(cursor.key()) else { return Ok(None) };
            let entry = PrefixId::from_bytes(key).zip(number(cursor.record()?.value));
            let entry = entry.ok_or_else(|| reader.malformed(table))?;
            cursor.advance().map(|()| Some(entry))
        };
        Ok(Box::new(std::iter::from_fn(move || next().transpose())))
    }
}

fn number(value: Option<&[u8]>) -> Option<Number> {
    let bytes = value.filter(|it| it.len() <= size_of::<Number>())?;
    Some(bytes.iter().fold(0, |sum, &byte| sum << 8 | Number::from(byte)))
}

/// Writes one shard's numbers. Once dropped, it leaves only the files of what it has [kept](Self::keep).
pub(crate) struct Spiller<'a> {
    pub(super) forest: &'a Forest,
    pub(super) shard: ShardId,
    pub(super) output: &'a Output<'a>,
    written: Vec<u64>,
}

impl<'a> Spiller<'a> {
    pub fn new(forest: &'a Forest, shard: ShardId, output: &'a Output<'a>) -> Self {
        Self { forest, shard, output, written: Vec::new() }
    }

    /// Adds the numbers of `log` to `all`. It fails only if it is cancelled.
    pub(in crate::tree) fn absorb(&mut self, all: &mut Contents, log: &Log) -> Step<()> {
        let (mut held, mut last) = (HELD, 0);
        let ops = log.all_ops().take_while(|it| it.moment.seq <= log.numbers().last_seq);
        for (count, logged) in (0..).zip(ops) {
            self.pace(count, 0)?;
            let seq = logged.moment.seq;
            // A run holds as of the end of a commit.
            if last > 0 && seq > last && all.listed.highest.len() >= held {
                self.settle(all, last);
                held = HELD.max(2 * all.listed.highest.len());
            }
            all.listed.take(logged.op, seq, self.forest.is_pooled);
            last = seq;
        }
        Ok(())
    }

    /// Gives `all`, which hold as of `seq`, the form for a manifest.
    pub(in crate::tree) fn keep(mut self, mut all: Contents, seq: Seq) -> Numbers {
        self.settle(&mut all, seq);
        self.written.retain(|&id| all.tables().all(|table| table.id != id));
        all.into()
    }

    /// Those that the disk does not take stay in the list until the next flush, since this one may be
    /// what frees some space.
    fn settle(&mut self, all: &mut Contents, seq: Seq) {
        all.pass(seq);
        // A change is made at once, so that a dropped copy's space comes back.
        let is_outdated = |it: &Spilled| !all.listed.changes_after(it.run.seq).is_empty();
        let outdated = all.runs.iter().rposition(is_outdated).map_or(0, |at| at + 1);
        let is_long = all.listed.highest.len() > LISTED;
        if is_long || outdated > 0 {
            let runs = self.due(all).max(outdated);
            let mut spilled = self.spill(all, runs, seq);
            if spilled.is_err() && is_long && runs > 0 {
                spilled = self.spill(all, 0, seq);
            }
            if let Err(error) = spilled.map_err(Error::from) {
                tracing::warn!(self.shard, %error, "could not write the numbers of prefixes");
            }
        }
    }

    /// How many runs the list is to be merged with.
    pub(super) fn due(&self, all: &Contents) -> usize {
        let (mut newer, mut room) = (all.listed.highest.len() as u64, self.output.spare_bytes);
        let joins = |it: &&Spilled| {
            let Totals { records, bytes, .. } = Totals::of([&it.run]);
            let joins = records <= RATIO * newer && bytes <= room;
            (newer, room) = (newer + records, room.saturating_sub(bytes));
            joins
        };
        all.runs.iter().take_while(joins).count()
    }

    /// Makes one run of the list and the newest `runs`, as of `seq`. After an error nothing has changed.
    pub(super) fn spill(&mut self, all: &mut Contents, runs: usize, seq: Seq) -> Step<()> {
        let reader = self.forest.reader(self.shard, Access::Once);
        let entries = all.entries(reader, PrefixId::ALL, runs)?;
        let spilled = self.write(entries, seq)?;
        for table in all.runs.splice(..runs, spilled).flat_map(|old| old.run.tables.to_vec()) {
            let own = self.written.extract_if(.., |id| *id == table.id);
            own.for_each(|_| discard(self.forest, table.name(self.shard)));
        }
        all.listed.highest.clear();
        all.pass(seq);
        Ok(())
    }

    fn write(&mut self, entries: Entries<'_>, seq: Seq) -> Step<Option<Spilled>> {
        let (output, backdrop) = (self.output, Backdrop::default());
        let (mut tables, mut most, mut writer) = (Vec::new(), 0, None);
        let mut finish = |writer: Option<Writer<'_>>| -> Step<()> {
            let table: Option<TableMeta> = writer.map_or(Ok(None), |it| it.finish(&Edge::End))?;
            table.iter().try_for_each(|table| (output.wrote)(table.size))?;
            tables.extend(table);
            Ok(())
        };
        for (count, entry) in (0..).zip(entries) {
            self.pace(count, RECORD_BYTES)?;
            let Some((id, number)) = Some(entry?).filter(|it| it.1 > seq.into()) else { continue };
            finish(writer.take_if(|it: &mut Writer<'_>| it.is_full(output.table_bytes)))?;
            let writer = writer.get_or_insert_with(|| {
                let (name, files) = ((self.shard, (output.next_id)()), self.forest.files());
                self.written.push(name.1);
                Writer::new(
                    files,
                    name,
                    output.seed,
                    output.block_bytes,
                    &backdrop,
                    &|_, _| false,
                    None,
                )
            });
            let value = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
            writer.add(&id.to_bytes(), Record { seq, value: Some(value) })?;
            most = number.max(most);
        }
        finish(writer)?;
        Ok((!tables.is_empty()).then(|| Spilled { run: Run::new(seq, tables.into()), most }))
    }

    /// Pauses now and then. Its caller has had `count` records, of about so many `bytes` each.
    pub(super) fn pace(&self, count: u64, bytes: u64) -> Step<()> {
        const STRETCH: u64 = 512;
        if count % STRETCH == STRETCH - 1 {
            (self.output.pause)(STRETCH * bytes);
            if self.output.cancelled.load(Ordering::Relaxed) {
                return Err(Error::Unavailable("the store is closing".into()).into());
            }
        }
        Ok(())
    }
}

impl Drop for Spiller<'_> {
    fn drop(&mut self) {
        for &id in &self.written {
            discard(self.forest, Name::Table { shard: self.shard, id });
        }
    }
}

impl Contents {
    /// Forgets what a saved `seq` has reached, and the changes that have nothing left to be made to.
    pub(super) fn pass(&mut self, seq: Seq) {
        let Self { listed, runs, inherited } = self;
        listed.pass(seq.into());
        runs.retain(|it| listed.changed_bound(it.most, it.run.seq) > seq.into());
        if listed.highest.is_empty() && runs.is_empty() {
            listed.origins.clear();
        }
        // A shard has one copy at a time, and a later one must not take these for its own.
        let has_ended = listed.changes.iter().any(|it| it.drops_aliases().is_some());
        inherited.iter_mut().filter(|_| has_ended).for_each(|it| it.highest.clear());
        let is_passed = |most| listed.changed_bound(most, 0) <= seq.into();
        inherited.take_if(|it| !it.is_unlearned && is_passed(it.most_listed()));
        let oldest = runs.last().map_or(Seq::MAX, |it| it.run.seq);
        listed.changes.retain(|it| it.seq > oldest || (it.by.is_some() && inherited.is_some()));
    }
}
