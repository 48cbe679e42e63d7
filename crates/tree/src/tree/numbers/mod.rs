//! The highest number that each prefix has had, of those that are [ahead](shardroot_types::numbers).
//!
//! An append goes after it even when its key is gone, so no number is used twice. The numbers follow
//! from the log, and lie beside the shard's keys, where no scan, feed, root or caller's delete sees them:
//!
//! 1. The [log](logged) in memory has a [`Layer`] of its own.
//! 2. A flush adds that to the layer in the manifest, and forgets what the `seq` has passed.
//! 3. Once that is long, the flush [spills](spill) it into runs of tables, from ids to numbers.
//!
//! Each of these has a bound. While all are below a commit's `seq`, its appends look at nothing.

mod inherited;
mod layer;
mod logged;
mod spill;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardroot_types::numbers::PrefixId;

pub(crate) use inherited::Inherited;
pub use inherited::Learned;
pub(super) use logged::{Bound, Logged};
pub(super) use spill::Spiller;

use super::{Forest, Lookup, Reach, Run, TableSet, Tree};
use crate::commit::Number;
use crate::table::{Reader, Step, TableMeta};
use crate::{Error, Result, Seq};
use layer::{Entries, Layer};
use spill::Spilled;

/// The flushed numbers of a shard. Most shards have none, and pay nothing. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers(Option<Arc<Contents>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contents {
    listed: Layer,
    /// Newest first.
    runs: Vec<Spilled>,
    inherited: Option<Inherited>,
}

impl Numbers {
    /// Whether the shard has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The tables that hold them.
    pub fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.0.iter().flat_map(|all| all.tables())
    }

    /// How many the manifest itself holds.
    pub(crate) fn listed(&self) -> usize {
        let inherited = self.inherited().map_or(0, |it| it.highest.len());
        self.0.as_ref().map_or(0, |all| all.listed.highest.len()) + inherited
    }

    /// The same tables, in files with the ids that `id` gives.
    pub(super) fn renumbered(&self, mut id: impl FnMut(&TableMeta) -> u64) -> Numbers {
        let mut contents = self.contents();
        for Spilled { run, .. } in &mut contents.runs {
            let tables = run.tables.iter().map(|it| TableMeta { id: id(it), ..it.clone() });
            *run = Run::new(run.seq, tables.collect());
        }
        contents.into()
    }

    pub(super) fn contents(&self) -> Contents {
        self.0.as_deref().cloned().unwrap_or_default()
    }

    fn inherited(&self) -> Option<&Inherited> {
        self.0.as_ref()?.inherited.as_ref()
    }
}

impl From<Contents> for Numbers {
    fn from(contents: Contents) -> Self {
        Self((contents != Contents::default()).then(|| contents.into()))
    }
}

impl Contents {
    fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.runs.iter().flat_map(|it| it.run.tables.iter())
    }

    /// No number is higher. `keys` are the shard's tables, here and below.
    fn most(&self, keys: &TableSet) -> Number {
        let runs = self.runs.iter().map(|it| (it.most, it.run.seq));
        let under = runs.chain(self.inherited.as_ref().map(|it| (it.most(keys), 0)));
        let under = under.map(|(most, seq)| self.listed.changed_bound(most, seq));
        under.fold(self.listed.most, Number::max)
    }

    /// That of `prefix`, under `id`.
    fn of(
        &self,
        (reader, keys): (Reader<'_>, &TableSet),
        (prefix, id): (&[u8], &PrefixId),
        seq: Seq,
    ) -> Step<Option<Number>> {
        let mut highest = self.listed.highest.get(id).copied();
        let mut take = |found: Option<Number>, seq| {
            highest = highest.max(found.and_then(|it| self.listed.changed(id, it, seq)));
        };
        for spilled in &self.runs {
            take(spilled.get(reader, id)?, spilled.run.seq);
        }
        if let Some(inherited) = self.inherited.as_ref().filter(|_| id.origin().is_none()) {
            // A shift can bring a number that the `seq` has passed ahead of it again.
            let least = if self.listed.changes.is_empty() { seq } else { 0 };
            take(inherited.of((reader, keys), (prefix, id), least)?, 0);
        }
        Ok(highest)
    }

    /// The numbers of `ids` in its list and its newest `runs`.
    fn entries<'a>(
        &'a self,
        reader: Reader<'a>,
        ids: Range<PrefixId>,
        runs: usize,
    ) -> Step<Entries<'a>> {
        let open = |it: &'a Spilled| Ok((it.run.seq, it.entries(reader, &ids)?));
        let mut under: Vec<_> = self.runs[..runs].iter().map(open).collect::<Step<_>>()?;
        if let Some(inherited) = &self.inherited {
            under.push((0, Box::new(inherited.aliases(&ids).into_iter().map(Ok))));
        }
        Ok(self.listed.over(ids, under))
    }
}

impl Tree {
    /// Whether any prefix may have had a number of `seq` or more. It reads no table.
    pub fn may_reach(&self, forest: &Forest, seq: Seq, reach: Reach) -> Result<Lookup<bool>> {
        self.read(forest, Seq::MAX, reach, |view| {
            let flushed = view.tables.numbers.0.as_ref().map_or(0, |all| all.most(&view.tables));
            Ok(view.memtable.read().log.numbers().most(flushed) >= seq.into())
        })
    }

    /// The highest number that has followed `prefix` in a key, if that is the next `seq` or more.
    pub fn last_number(
        &self,
        forest: &Forest,
        prefix: &[u8],
        seq: Seq,
        reach: Reach,
    ) -> Result<Lookup<Option<Number>>> {
        let id = PrefixId::of(prefix, forest.is_pooled);
        self.read(forest, Seq::MAX, reach, |view| {
            let all = view.tables.numbers.0.as_deref();
            let aliases = view.logged_numbers(|log| {
                let origins = all.iter().flat_map(|it| &it.listed.origins).chain(&log.origins);
                let own = origins.filter(|it| it.0 == id.copy);
                Vec::from_iter(own.filter_map(|it| PrefixId::carried_alias(prefix, it.1)))
            })?;
            let mut last = None;
            for id in aliases.iter().chain([&id]) {
                let of = |all: &Contents| all.of((view.reader, &view.tables), (prefix, id), seq);
                let flushed = all.map_or(Ok(None), of)?;
                last = last.max(view.logged_numbers(|log| {
                    flushed.and_then(|it| log.changed(id, it, 0)).max(log.highest.get(id).copied())
                })?);
            }
            Ok(last.filter(|&it| it >= seq.into()))
        })
    }

    /// The first `limit` of `ids` whose numbers are above `seq`, in order. It may wait for the disk.
    pub fn numbers(
        &self,
        forest: &Forest,
        ids: Range<PrefixId>,
        seq: Seq,
        limit: usize,
    ) -> Result<Vec<(PrefixId, Number)>> {
        let (view, _turn) = self.passing_view(forest)?;
        if view.tables.numbers.is_unlearned() {
            let why = format!("shard {} has yet to read an earlier release's numbers", self.shard);
            return Err(Error::Unavailable(why));
        }
        let mut under = Vec::new();
        if let Some(all) = &view.tables.numbers.0 {
            under.push((0, all.entries(view.reader, ids.clone(), all.runs.len())?));
        }
        let log = view.logged_numbers(|log| {
            let first = log.highest.range(ids.clone()).filter(|it| *it.1 > seq.into()).take(limit);
            let highest = first.map(|(&id, &number)| (id, number)).collect();
            Layer { highest, most: log.most, changes: log.changes.clone(), ..Layer::default() }
        })?;
        let entries = log.over(ids, under);
        let ahead = entries.filter(|entry| !entry.as_ref().is_ok_and(|it| it.1 <= seq.into()));
        let found: Step<_> = ahead.take(limit).collect();
        Ok(found?)
    }
}
