//! What expiry leaves in a shard: floors, and in one shard the retention rules and the loads.
//!
//! An expiry is not turned into deletes. It raises a *floor*: keys that match its pattern and have
//! a lower version are gone. Reads and merges test the floor against each key that they meet, so
//! one expiry costs the same whether it covers one conversation or millions.
//!
//! Floors stay in memory, and there may be one for each conversation. So beyond a few, a flush writes a
//! pattern with no `*` as the range delete that it amounts to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Forest, Tree, patterns};
use crate::format::entry::LoggedOp;
use crate::retention::{Loads, pattern};
use crate::table::{Edge, Span};
use crate::{Result, Retention, Seq};

/// A shard with so many floors takes no further one that a range delete can stand for.
const FEW_FLOORS: usize = 4;

/// The floors and rules of a stretch of a shard's history. Most shards have neither, and pay nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry(pub(crate) Option<Arc<Contents>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub(crate) floors: BTreeMap<Bytes, Floor>,
    /// Each rule's age in microseconds.
    pub(crate) rules: BTreeMap<Bytes, u64>,
    pub(crate) loads: Arc<Loads>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Floor {
    /// Versions below this are deleted.
    pub(crate) below: Seq,
    /// The commit that raised it. It is at least `below`, so no later write lies under a floor.
    pub(crate) since: Seq,
}

impl Expiry {
    /// Versions of `key` below this have expired.
    pub fn below(&self, key: &[u8]) -> Seq {
        self.highest(key).map_or(0, |(below, _)| below)
    }

    /// The highest floor over `key`, and the start of `key` that its pattern stands for.
    fn highest<'a>(&'a self, key: &'a [u8]) -> Option<(Seq, &'a [u8])> {
        highest(&self.0.as_ref()?.floors, key, |floor| floor.below)
    }

    /// Whether a floor may hide a key in `span`.
    pub(super) fn touches(&self, span: &Span) -> bool {
        self.floors().any(|(pattern, _)| beginning_with(pattern::prefix(pattern)).overlaps(span))
    }

    /// How many floors it has.
    pub fn floor_count(&self) -> usize {
        self.0.as_ref().map_or(0, |all| all.floors.len())
    }

    /// Whether a flush should keep an expiry by `pattern` here.
    pub(super) fn keeps_floor_for(&self, pattern: &[u8]) -> bool {
        pattern.contains(&pattern::STAR)
            || self.floor_count() < FEW_FLOORS
            || self.0.as_ref().is_some_and(|all| all.floors.contains_key(pattern))
    }

    /// The retention rules, by pattern.
    pub fn rules(&self) -> Vec<Retention> {
        let rule = |(pattern, &micros): (&Bytes, &u64)| Retention {
            pattern: pattern.clone(),
            after: Duration::from_micros(micros),
        };
        self.0.iter().flat_map(|all| &all.rules).map(rule).collect()
    }

    /// The ages of loaded keys.
    pub fn loads(&self) -> Arc<Loads> {
        self.0.as_ref().map(|all| all.loads.clone()).unwrap_or_default()
    }

    /// How many ranges its loads have named.
    pub fn loaded_ranges(&self) -> usize {
        self.0.as_ref().map_or(0, |all| all.loads.ranges.len())
    }

    /// This, with other loads.
    pub fn with_loads(&self, loads: Loads) -> Self {
        let mut changed = self.clone();
        changed.change().loads = Arc::new(loads);
        changed.0.take_if(|all| **all == Contents::default());
        changed
    }

    /// Takes in an operation of commit `seq`. Puts and deletes change nothing.
    pub fn apply(&mut self, op: LoggedOp<'_>, seq: Seq) {
        match op {
            LoggedOp::Expire { pattern, before_seq } => {
                self.raise(Bytes::copy_from_slice(pattern), Floor::new(before_seq, seq));
            }
            LoggedOp::SetRetention { pattern, after_micros: 0 } => {
                self.change().rules.remove(pattern);
            }
            LoggedOp::SetRetention { pattern, after_micros } => {
                self.change().rules.insert(Bytes::copy_from_slice(pattern), after_micros);
            }
            LoggedOp::Backdate { of_shard, first, last, age_micros } => {
                Arc::make_mut(&mut self.change().loads).add(
                    seq,
                    of_shard,
                    [first, last],
                    age_micros,
                );
            }
            _ => {}
        }
    }

    /// This, with the floors of `earlier` that it has forgotten.
    pub(super) fn over(mut self, earlier: &Expiry) -> Self {
        earlier.floors().for_each(|(pattern, &floor)| self.raise(pattern.clone(), floor));
        self
    }

    /// Forgets the floors that `swept` has too, and gives the last commit that raised one.
    pub(super) fn forget(&mut self, swept: &Expiry) -> Seq {
        let mut since = 0;
        for (pattern, floor) in swept.floors() {
            let floors = &mut self.change().floors;
            if floors.get(pattern) == Some(floor) {
                floors.remove(pattern);
                since = since.max(floor.since);
            }
        }
        self.0.take_if(|all| **all == Contents::default());
        since
    }

    fn floors(&self) -> impl Iterator<Item = (&Bytes, &Floor)> {
        self.0.iter().flat_map(|all| &all.floors)
    }

    fn raise(&mut self, pattern: Bytes, to: Floor) {
        let floor = self.change().floors.entry(pattern).or_default();
        *floor = to.max(*floor);
    }

    fn change(&mut self) -> &mut Contents {
        Arc::make_mut(self.0.get_or_insert_default())
    }
}

impl Floor {
    fn new(before_seq: Seq, seq: Seq) -> Self {
        Self { below: before_seq.min(seq), since: seq }
    }
}

/// The floors of a log, readable as of any `seq`.
#[derive(Clone, Default)]
pub struct LogFloors {
    /// Each pattern's floors, rising. Scans share it.
    rises: Option<Arc<BTreeMap<Bytes, Vec<Floor>>>>,
    memory: usize,
}

impl LogFloors {
    /// The bytes that it holds.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Adds the expiry that commit `seq` logged.
    pub fn push(&mut self, pattern: &[u8], before_seq: Seq, seq: Seq) {
        let all = Arc::make_mut(self.rises.get_or_insert_default());
        let rises = all.entry(Bytes::copy_from_slice(pattern)).or_default();
        let floor = Floor::new(before_seq, seq);
        if rises.last().is_none_or(|last| last.below < floor.below) {
            self.memory +=
                2 * size_of::<Floor>() + if rises.is_empty() { pattern.len() + 128 } else { 0 };
            rises.push(floor);
        }
    }

    /// As of `at`, versions of `key` below this have expired.
    pub fn below(&self, key: &[u8], at: Seq) -> Seq {
        self.highest(key, at).map_or(0, |(below, _)| below)
    }

    fn highest<'a>(&'a self, key: &'a [u8], at: Seq) -> Option<(Seq, &'a [u8])> {
        highest(self.rises.as_ref()?, key, |rises| {
            let raised = &rises[..rises.partition_point(|floor| floor.since <= at)];
            raised.last().map_or(0, |floor| floor.below)
        })
    }
}

/// The floors that a walk over keys must honour.
#[derive(Default)]
pub(super) struct Floors {
    pub flushed: Expiry,
    /// The log's, and the `seq` that they are read at.
    pub logged: (LogFloors, Seq),
}

impl From<Expiry> for Floors {
    fn from(flushed: Expiry) -> Self {
        Self { flushed, ..Self::default() }
    }
}

impl Floors {
    /// A floor above `version` of `key`, and the keys around it that are under the same floor.
    pub fn hiding(&self, key: &[u8], version: Seq) -> Option<(Seq, Span)> {
        let (log, at) = &self.logged;
        let (below, start) = self.flushed.highest(key).max(log.highest(key, *at))?;
        (version < below).then(|| (below, beginning_with(start)))
    }
}

fn beginning_with(prefix: &[u8]) -> Span {
    Span { start: Edge::before(prefix), end: Edge::after_prefix(prefix.to_vec()) }
}

fn highest<'a, T>(
    floors: &'a BTreeMap<Bytes, T>,
    key: &'a [u8],
    below: impl Fn(&T) -> Seq,
) -> Option<(Seq, &'a [u8])> {
    let mut highest = None;
    patterns::matching(floors, key, |floor, start| {
        highest = highest.max(Some((below(floor), start)))
    });
    highest
}

impl Tree {
    /// Its floors, rules and loads as of `at`, or of the last flush if that is later.
    pub fn expiry(&self, forest: &Forest, at: Seq) -> Result<Expiry> {
        let view = self.bulk_view(forest)?;
        let log = view.memtable.read().log.slice(0..=at);
        let mut expiry = view.tables.expiry.clone();
        log.all_ops().for_each(|logged| expiry.apply(logged.op, logged.moment.seq));
        Ok(expiry)
    }
}
