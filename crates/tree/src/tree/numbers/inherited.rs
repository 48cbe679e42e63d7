//! The numbers of a shard that a release up to 0.5.0 flushed.
//!
//! Those releases searched a shard's live keys, and 0.5.0 also listed up to 128 prefixes by another
//! hash. So the tables that have keys ahead are read once, to *learn* their prefixes' numbers. That is
//! done in the background, and at the latest by the shard's first flush: before any later delete can
//! take a key out of a table. Until then an append searches those tables.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardroot_types::numbers::PrefixId;
use xxhash_rust::xxh3::xxh3_64;

use super::spill::HELD;
use super::{Contents, Numbers, Spiller};
use crate::commit::{Number, numbered_key, split_number};
use crate::table::{Access, Cursor, Direction, Edge, Reader, Span, Step, TableMeta, overlapping};
use crate::tree::output::discard;
use crate::tree::{Forest, Output, TableSet, Tree};
use crate::{Result, Seq};

/// Release 0.5.0 took numbers below this for counts, and higher ones for times.
const COUNTS: Number = 1_000_000_000_000;

/// A `seq` may leap past a count below this, which is far less than the leap of a revival.
const SMALL_COUNTS: Number = 1_000_000_000;

/// A search that must be quick passes at most this many keys of other prefixes.
const QUICK_STEPS: usize = 16;

/// Its first fields are what 0.5.0 stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// By the prefix's XXH3-64. Learning leaves only the prefixes that have no key left.
    pub highest: Vec<(u64, Number)>,
    /// The highest count and time that were crowded out of that list. Any prefix with a key may have had them.
    pub floors: [Number; 2],
    /// The highest small count that was crowded out. In a pool, any prefix may have had it.
    pub forgotten: Seq,
    /// The shard's tables have yet to be read.
    pub is_unlearned: bool,
}

/// Numbers that were learned, and are not yet part of the tree.
pub struct Learned {
    before: Numbers,
    after: Numbers,
}

impl Inherited {
    /// The numbers of a shard that had these, and these tables of `keys`.
    pub fn beside(mut self, keys: TableSet) -> TableSet {
        self.is_unlearned = keys.totals().ahead > 0;
        let inherited = Some(self).filter(|it| it.is_unlearned || it.most_listed() > 0);
        TableSet { numbers: Contents { inherited, ..Contents::default() }.into(), ..keys }
    }

    pub(super) fn most_listed(&self) -> Number {
        self.highest.iter().map(|it| it.1).fold(self.forgotten.into(), Number::max)
    }

    pub(super) fn most(&self, keys: &TableSet) -> Number {
        let unlearned = self.floors.into_iter().fold(keys.totals().ahead.into(), Number::max);
        self.most_listed().max(if self.is_unlearned { unlearned } else { 0 })
    }

    /// That of `prefix`. It need not find one that is below `least`.
    pub(super) fn of(
        &self,
        (reader, keys): (Reader<'_>, &TableSet),
        (prefix, id): (&[u8], &PrefixId),
        least: Seq,
    ) -> Step<Option<Number>> {
        let hash = xxh3_64(prefix);
        let mut last = self.highest.iter().find(|it| it.0 == hash).map(|it| it.1);
        if self.is_unlearned {
            for run in keys.runs() {
                last = last.max(search(reader, &run.tables, prefix, least)?);
            }
        }
        Ok(last.map(|it| self.bound(it)).max(id.lane().map(|_| self.forgotten.into())))
    }

    /// Those that no leap carries, under their aliases among `ids`.
    pub(super) fn aliases(&self, ids: &Range<PrefixId>) -> BTreeMap<PrefixId, Number> {
        let Some(copy) = ids.start.alias_in() else { return BTreeMap::new() };
        let large = self.highest.iter().filter(|it| it.1 >= SMALL_COUNTS);
        let all = large.map(|&(hash, number)| (PrefixId::alias(copy, hash), number));
        all.filter(|it| ids.contains(&it.0)).collect()
    }

    /// The most that a prefix may have reached, if it is known to have reached `number`.
    fn bound(&self, number: Number) -> Number {
        number.max(self.floors[usize::from(number >= COUNTS)])
    }
}

/// The highest number from `least` up that follows `prefix` in a run's `tables`, and was ahead.
fn search(
    reader: Reader<'_>,
    tables: &[TableMeta],
    prefix: &[u8],
    least: Seq,
) -> Step<Option<Number>> {
    let start = Edge::before(&numbered_key(prefix, least.into()));
    let span = Span { start, end: Edge::after_prefix([prefix, b"9"].concat()) };
    if overlapping(tables, &span).iter().all(|table| table.ahead < least.max(1)) {
        return Ok(None);
    }
    let mut cursor = Cursor::new(reader, tables, &span, Direction::Reverse, 1)?;
    for _ in 0..if reader.access.is_quick() { QUICK_STEPS } else { usize::MAX } {
        match cursor.key().map(|_| ahead(&cursor)).transpose()? {
            Some(Some((own, number, _))) if own == prefix => return Ok(Some(number)),
            Some(_) => cursor.advance()?,
            None => return Ok(None),
        }
    }
    Err(crate::table::Stop::NeedsDisk)
}

/// The prefix, number and version of the key at `cursor`, if it was put ahead.
fn ahead<'a>(cursor: &'a Cursor<'_>) -> Step<Option<(&'a [u8], Number, Seq)>> {
    let key = cursor.key().filter(|_| !cursor.is_at_ceiling());
    let Some((prefix, number)) = key.and_then(split_number) else { return Ok(None) };
    let record = cursor.record()?;
    Ok((record.value.is_some() && number > record.seq.into())
        .then_some((prefix, number, record.seq)))
}

impl Numbers {
    /// Whether the shard's tables have yet to be [read for them](Tree::learn_numbers).
    pub fn is_unlearned(&self) -> bool {
        self.inherited().is_some_and(|it| it.is_unlearned)
    }

    /// The highest small count that is not known by its prefix's id, or 0. A move does not carry such
    /// a number, so its target's `seq` must pass this.
    pub fn nameless_count(&self) -> Seq {
        let counts = self
            .inherited()
            .into_iter()
            .flat_map(|it| it.highest.iter().map(|it| it.1).chain([it.forgotten.into()]));
        counts.filter(|&it| it < SMALL_COUNTS).max().unwrap_or(0) as Seq
    }
}

impl Spiller<'_> {
    /// The numbers of `keys`, which are flushed up to `seq`, with all that can be learned from them.
    pub(in crate::tree) fn learn(&mut self, keys: &TableSet, seq: Seq) -> Step<Contents> {
        let mut all = keys.numbers.contents();
        let Some(old) = all.inherited.clone().filter(|it| it.is_unlearned) else { return Ok(all) };
        let (reader, mut nameless) =
            (self.forest.reader(self.shard, Access::Once), old.highest.clone());
        let most = |table: &TableMeta| all.listed.changed_bound(table.ahead.into(), 0);
        for table in Vec::from_iter(keys.key_tables().filter(|it| most(it) > seq.into())) {
            let tables = std::slice::from_ref(table);
            let mut cursor =
                Cursor::new(reader, tables, &Span::ALL, Direction::Forward, usize::MAX)?;
            let mut last = None;
            for count in 0.. {
                if cursor.key().is_none() {
                    break;
                }
                if let Some((prefix, mut number, version)) = ahead(&cursor)? {
                    let hash = xxh3_64(prefix);
                    if last.replace(hash) != Some(hash) {
                        let listed = nameless.extract_if(.., |it| it.0 == hash);
                        number = listed.map(|it| it.1).fold(number, Number::max);
                    }
                    let id = PrefixId::of(prefix, self.forest.is_pooled);
                    let number = all.listed.changed(&id, old.bound(number), version);
                    number.into_iter().for_each(|it| all.listed.raise(id, it));
                }
                if all.listed.highest.len() >= HELD {
                    let runs = self.due(&all);
                    self.spill(&mut all, runs, seq)?;
                }
                self.pace(count, table.size / table.records.max(1))?;
                cursor.advance()?;
            }
        }
        nameless.iter_mut().for_each(|it| it.1 = old.bound(it.1));
        all.inherited =
            Some(Inherited { highest: nameless, forgotten: old.forgotten, ..<_>::default() });
        Ok(all)
    }
}

impl Tree {
    /// Reads the tables of an earlier release for their numbers. The tree is unchanged.
    pub fn learn_numbers(&self, forest: &Forest, output: &Output<'_>) -> Result<Learned> {
        let ((keys, seq), mut spiller) = (self.tables(), Spiller::new(forest, self.shard, output));
        let all = spiller.learn(&keys, seq)?;
        Ok(Learned { after: spiller.keep(all, seq), before: keys.numbers })
    }
}

impl Learned {
    /// `tables` with these numbers, unless a flush has changed theirs.
    pub fn onto(&self, tables: &TableSet) -> Option<TableSet> {
        let learned = || TableSet { numbers: self.after.clone(), ..tables.clone() };
        (tables.numbers == self.before).then(learned)
    }

    /// Removes the files that it wrote.
    pub fn discard(self, forest: &Forest, shard: crate::ShardId) {
        let is_new = |table: &&TableMeta| self.before.tables().all(|old| old.id != table.id);
        self.after.tables().filter(is_new).for_each(|table| discard(forest, table.name(shard)));
    }
}
