//! The record of each load of a group's own dump, and what follows from those for an earlier commit.
//!
//! A load changes no stub. It records which dump it has when it begins, and what it has put when it ends.
//! A replayed letter has the operations of its first, so a courier can then work out whether each one's
//! effect is there. A load that has not ended may have put any part of its dump.
//!
//! The record is the own key `nlGROUP-BEGAN-`, with a hash of the name. It lies among the stubs, and goes
//! as those do, so it outlasts each one that it speaks of.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::timers::{DIGITS, spell};
use shardroot_types::{Blank, Commit, Fill, Item, Op, Page, Result, Scan, Seq};
use xxhash_rust::xxh3::xxh3_64;

use super::STUB;
use crate::keys::{self, Copy};
use crate::{Position, records};

/// The most records that a courier reads.
const LATEST: usize = 64;

/// A load of a group's own dump, as it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reload {
    /// The dump's.
    pub seq: Seq,
    /// What the dump says that it has.
    pub covers: Covers,
    /// The group has no key, or none but those that this dump has given it.
    pub is_empty: bool,
    /// That was seen at this `seq`, so later commits stay. The highest stands for the load's beginning.
    pub seen: Seq,
    /// It may replace values.
    pub overwrites: bool,
}

/// How much of its group a dump has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Covers {
    /// Every key.
    Group,
    /// Every key of some lanes.
    Lanes,
    /// Any keys. A dump of release 0.6.0 does not say more.
    #[default]
    Keys,
}

/// What a load has done by its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    /// It has saved all of its dump.
    pub is_complete: bool,
    /// A hash of each lane that it has written to. A full list stands for all.
    pub lanes: BTreeSet<u64>,
    /// The `seq`s of its first commits.
    pub commits: BTreeSet<Seq>,
}

/// Whether the effect of an operation is in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Has {
    Yes,
    No,
    Unknown,
}

/// What an operation changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effect {
    /// One key, which now has this version.
    Key(Option<Seq>),
    /// One that no other commit writes first.
    NewKey,
    /// It deletes any keys of a range.
    Range,
}

/// A group's latest records, in order.
pub(super) struct Reloads {
    all: Vec<Record>,
    /// Earlier ones were not read.
    is_cut: bool,
}

struct Record {
    load: Reload,
    began: Seq,
    ended: Option<(Seq, Reloaded)>,
}

/// One operation of a commit that has applied at each of `arrivals`.
struct Question<'a> {
    loads: &'a [Record],
    arrivals: &'a [Seq],
    /// With none, it may be in any.
    lane: Option<&'a [u8]>,
    effect: Effect,
    /// The answers for the `seq`s of dumps.
    dumped: HashMap<Seq, Has>,
}

impl Reload {
    /// The commit that records its beginning, in the group `name`.
    pub fn begin(self, copy: Copy, name: &[u8]) -> Commit {
        let prefix = prefix(copy, name);
        let blanks = [Blank::of_key(prefix.len(), Fill::Seq)].into();
        let (key, value) = ([&prefix[..], b"-"].concat().into(), self.value(None));
        Commit::new().op(Op::PutWith { shard: copy.first_shard, key, value, blanks })
    }

    /// The one that records its end, if that commit had the `seq` `began`.
    pub fn end(self, (copy, name): (Copy, &[u8]), began: Seq, mut done: Reloaded) -> Commit {
        // Neither list can then add anything, and the lanes' names may have been erased.
        if done.is_complete && self.covers == Covers::Group {
            done.lanes.clear();
            done.commits.retain(|_| !self.is_empty);
        }
        let key = [&prefix(copy, name)[..], &spell(began), b"-"].concat();
        Commit::new().put(copy.first_shard, key, self.value(Some(done)))
    }

    fn value(self, done: Option<Reloaded>) -> Bytes {
        records::encode(&(self, done))
    }
}

impl Reloaded {
    /// The most lanes, and the most commits, that it lists.
    pub const LISTED: usize = 1024;

    /// Takes a commit of the load, which has written to these `lanes`. It has a `seq` if it put a key.
    pub fn note<'a>(&mut self, seq: Option<Seq>, lanes: impl IntoIterator<Item = &'a Bytes>) {
        self.commits.extend(seq.filter(|_| self.commits.len() < Self::LISTED));
        for lane in lanes {
            self.lanes.extend((self.lanes.len() < Self::LISTED).then(|| xxh3_64(lane)));
        }
    }

    fn lists(&self, lane: Option<&[u8]>) -> bool {
        lane.is_some_and(|it| self.lanes.contains(&xxh3_64(it)))
    }

    fn has_spared(&self, lane: Option<&[u8]>) -> bool {
        self.lanes.is_empty()
            || (lane.is_some() && self.lanes.len() < Self::LISTED && !self.lists(lane))
    }
}

impl Has {
    /// What is true of two parts together.
    pub fn and(self, other: Self) -> Self {
        if self == other { self } else { Self::Unknown }
    }
}

impl Reloads {
    /// Those of the group `name`.
    pub fn scan(copy: Copy, name: &[u8]) -> Scan {
        Scan { reverse: true, ..Scan::prefix(copy.first_shard, prefix(copy, name)).limit(LATEST) }
    }

    /// Those that it found.
    pub fn new(found: Page) -> Result<Self> {
        let record = |Item { key, value, version }| {
            let (load, done) = records::decode::<(Reload, Option<Reloaded>)>(&value)?;
            let began = keys::hex(&key[key.len() - 1 - DIGITS..][..DIGITS]).expect("it is a `seq`");
            Ok(Record { load, began, ended: done.map(|it| (version, it)) })
        };
        let all = found.entries.into_iter().rev().map(record).collect::<Result<_>>()?;
        Ok(Self { all, is_cut: found.cursor.is_some() })
    }

    /// Whether any may have changed what was there at `seq`.
    pub fn reach(&self, seq: Seq) -> bool {
        self.is_cut || self.all.iter().any(|it| it.ended.as_ref().is_none_or(|end| end.0 > seq))
    }

    /// Whether the group had an `effect` in `lane` at the `seq` `at`, if that was applied at `arrivals`.
    pub fn has(&self, arrivals: &[Seq], (lane, effect): (Option<&[u8]>, Effect), at: Seq) -> Has {
        let is_unread = |it: &Seq| self.all.first().is_none_or(|first| *it < first.began);
        if self.is_cut && arrivals.iter().any(is_unread) {
            return Has::Unknown;
        }
        Question { loads: &self.all, arrivals, lane, effect, dumped: HashMap::new() }.at(at, true)
    }
}

impl Question<'_> {
    /// The answer at `seq`. If that `leads_here`, only later loads can have brought back what it lacked,
    /// so the key's present version speaks of it.
    fn at(&mut self, seq: Seq, leads_here: bool) -> Has {
        let arrived = self.arrivals.iter().filter(|it| **it <= seq).max().copied();
        let Some(arrived) = arrived else { return Has::No };
        let loads = &self.loads[..self.loads.partition_point(|it| it.began <= seq)];
        let Some((Record { load, began, ended }, earlier)) = loads.split_last() else {
            return Has::Yes;
        };
        let ends_after = |it: &Record, seq| it.ended.as_ref().is_some_and(|end| end.0 > seq);
        let ended = ended.as_ref().filter(|it| it.0 <= seq);
        let overlaps = earlier.iter().any(|it| ends_after(it, *began));
        if ended.is_some_and(|it| it.0 < arrived) && !overlaps {
            return Has::Yes;
        }
        // All that the group has, it then has from this dump.
        let is_during = arrived > load.seen.min(*began);
        let is_fresh = load.is_empty && !is_during && !overlaps;
        let before = match is_during {
            true if !overlaps => Has::Yes,
            true => Has::Unknown,
            false if is_fresh => Has::No,
            false => self.at(began - 1, leads_here),
        };
        // A dump from beyond its own load is of another history.
        let dumped = if load.seq < *began { self.in_dump(load.seq) } else { Has::Unknown };

        let done = ended.map(|it| &it.1);
        let is_covered = done.is_some_and(|it| match load.covers {
            Covers::Group => it.is_complete,
            Covers::Lanes => it.is_complete && it.lists(self.lane),
            Covers::Keys => false,
        });
        match (self.effect, leads_here) {
            _ if is_covered && is_fresh => dumped,
            (Effect::Key(Some(version)), true) if version < *began => before,
            (Effect::Key(Some(version)), true)
                if done.is_some_and(|it| it.commits.contains(&version)) =>
            {
                dumped
            }
            // A dump may have had that lane, with every key deleted.
            _ if !is_covered && !is_fresh && done.is_some_and(|it| it.has_spared(self.lane)) => {
                before
            }
            // It is back, or was deleted in the dump's history or since.
            (Effect::NewKey, _) | (Effect::Key(None), true) if is_covered && dumped == Has::Yes => {
                Has::Yes
            }
            // After `--overwrite`, an operator deletes what the dump lacks.
            (Effect::NewKey, _) if before == Has::Yes && !load.overwrites => Has::Yes,
            _ => before.and(dumped),
        }
    }

    fn in_dump(&mut self, seq: Seq) -> Has {
        let has = self.dumped.get(&seq).copied().unwrap_or_else(|| self.at(seq, false));
        *self.dumped.entry(seq).or_insert(has)
    }
}

/// What the records of the group `name` begin with.
fn prefix(copy: Copy, name: &[u8]) -> Bytes {
    let rest = format!("{}l{:016x}-", STUB as char, xxh3_64(name));
    copy.own_key(Position::of(name), b"", rest.as_bytes())
}
