//! What a pooled store keeps about its copies, in [`DEEDS_SHARD`].
//!
//! | Key | Value |
//! |---|---|
//! | `s/part/COPY/FIRST` | A [`Part`]. An owned one is a *deed*, and its version is the *tenure* |
//! | `s/hold` | The [`Hold`] of a reconcile |
//! | `s/census` | The catalogue whose bookings it takes |
//! | `s/copies` | The highest number that it has given to a copy |
//! | `s/founders` | The stores among which the pool's positions were first shared |
//! | `s/clock/COPY` | The [`Skew`] of a copy that came with a clock |
//! | `s/indexed/COPY` | Nothing. All of that copy's timers are in its [index] |
//! | `s/listed/COPY` | Nothing. All of that copy's outboxes are in its index of those |
//! | `s/legal/COPY/GROUP/NAME` | A [legal hold](crate::legal) |
//! | `s/retirement` | Its [`Retirement`] |
//! | `s/lone` | Nothing. It has taken a range that a lone node of 0.5.0 may have had |
//! | `pool/revived` | The highest `seq` that any revival in the pool has skipped to |
//! | `note/PARTITION/CLUSTER/` | How far that partition's sole voter had come at its last letter to or from this one |
//! | `m/ID` | How a move to it stands. It is never removed |
//! | `h/ID` | How many bytes that move has logged, as a counter |
//! | `n/ID` | Where it goes on with its source's numbers, or that it has them all. It goes when the move ends |
//! | `d/COPY/FIRST` | The [`struct@Copy`] of a dropped part, until every replica has compacted its shards |
//! | `l/COPY/TENURE` | The linger of a seal that a reconcile has ended, if that is above the default |
//! | `t/PARTITION` | Its own site, and a `seq` up to which no seal for that target can thaw |
//! | `a/COPY` | The ages that came with a copy. The version is the `seq` of its take |

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardroot_types::SURVEYED;
use shardroot_types::timers::{Skew, index};
use shardroot_types::{Answer, DEEDS_SHARD, Error, Item, Origin, Page, Reads, Result, Scan, Seq};

use crate::keys::Copy;
use crate::legal::LegalHolds;
use crate::{Fault, Positions, Seat};

/// The first byte of every record.
const FORMAT: u8 = 1;

pub(crate) const PARTS: &str = "s/part/";
pub(crate) const DROPPED: &str = "d/";
pub(crate) const HOLD: &str = "s/hold";
pub(crate) const CENSUS: &str = "s/census";
pub(crate) const COPIES: &str = "s/copies";
pub(crate) const FOUNDERS: &str = "s/founders";
pub(crate) const LONE: &str = "s/lone";
pub(crate) const RETIREMENT: &str = "s/retirement";

/// Sets takes apart from letters in [`Gone`](crate::Gone). Partitions are numbered in turn, far below it.
pub const TAKES: u32 = 1 << 31;

/// One line of one partition's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Its number.
    pub partition: u32,
    /// Its store and epoch.
    pub origin: Origin,
}

/// A move, as it was booked. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Drawn at random.
    pub id: u64,
    /// What moves: some or all of one deed's.
    pub positions: Positions,
    /// Where from.
    pub source: Site,
    /// The copy there.
    pub from: Copy,
    /// The deed's tenure. The seal needs it.
    pub tenure: Seq,
    /// Where to. It may be the source.
    pub target: Site,
    /// The catalogue that booked it.
    pub census: Origin,
    /// How it is to go.
    pub pace: Pace,
    /// How many shards its copy should have.
    pub shards: u32,
    /// Whether the controller began it.
    pub is_automatic: bool,
}

/// How far a store has come in leaving the pool. It makes no new copy meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    /// Its ranges are to leave.
    Begun,
    /// It is empty, for good.
    Ended,
}

/// An operator's settings for a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The most bytes to copy each second.
    pub rate: NonZeroU64,
    /// How long the source keeps its copy, at least.
    pub linger: Duration,
}

/// Positions of one copy that are all in one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where its keys lie. Its other parts have other positions.
    pub copy: Copy,
    /// Never none.
    pub positions: Positions,
    /// Its store's, when this was written.
    pub origin: Origin,
    /// What it may do.
    pub state: State,
    /// Changes when its positions may have lost saved commits.
    pub revived: Seq,
}

/// What a [`Part`] may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It is being copied here.
    Incoming(Move),
    /// It serves.
    Owned,
    /// It has stopped serving for this move, and is complete.
    Sealed(Move),
    /// It has lost a reconcile, and was complete at this tenure.
    Left(Seq),
}

/// Keeps a store from any step of a move, until a reconcile has decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Drawn by the reconcile.
    pub token: u64,
    /// What it is about. Whoever takes its place must decide these too.
    pub positions: Positions,
}

/// How a move stands at its target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has an incoming part.
    Copying(Progress),
    /// That has become a deed.
    Taken(Taken),
    /// It never will, for this reason.
    Cancelled(String),
}

/// How far a mover has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// What it is doing.
    pub pass: Pass,
    /// What its pages have had.
    pub bytes: u64,
    /// The source's changes up to this one are applied, and so many `ops` of the next. 0 at first.
    pub(crate) feed: Seq,
    pub(crate) ops: usize,
    /// The copy's clients are handed over as of this.
    pub(crate) clients: Seq,
    /// The latest root that was read at the source.
    pub(crate) read: Seq,
}

/// What a mover is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    /// It copies pages.
    Copy(Place),
    /// It compares them.
    Check(Place),
    /// It follows the feed, up to the seal.
    #[default]
    Follow,
}

/// Where a pass goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Among those of the source's copy, from 0.
    pub shard: u32,
    pub(crate) key: Bytes,
}

/// What is known of a move that succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// What its pages had.
    pub bytes: u64,
    /// The number of the copy that it made.
    pub copy: u32,
    /// Its tenure, and the time from the seal to the take if one mover did both. They are added just
    /// after the take. Until then the tenure is this record's version.
    pub report: Option<(Seq, Option<Duration>)>,
}

/// A record, and the `seq` that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved<T> {
    /// The record.
    pub value: T,
    /// Its version.
    pub version: Seq,
}

/// What a store holds at one root.
#[derive(Clone, Debug)]
pub struct Survey {
    /// The store.
    pub site: Site,
    /// The root's.
    pub seq: Seq,
    /// Its copies.
    pub parts: Vec<Saved<Part>>,
    /// See [`Hold`].
    pub hold: Option<Saved<Hold>>,
    /// The catalogue whose bookings it takes.
    pub census: Option<Saved<Origin>>,
    /// The highest number that it has given to a copy.
    pub copies: Option<Saved<u32>>,
    /// The pool's first stores, if it is one of them.
    pub founders: Option<Saved<Vec<Site>>>,
    /// Set if it is leaving the pool.
    pub retirement: Option<Saved<Retirement>>,
    /// Those of its copies that have any, by their numbers.
    pub skews: BTreeMap<u32, Skew>,
    /// The numbers of those that are [indexed](index).
    pub indexed: BTreeSet<u32>,
    /// The same for the index of outboxes.
    pub listed: BTreeSet<u32>,
    /// Whether it has taken a range that a lone node of 0.5.0 may have had, and lost commits of unnoticed.
    pub took_from_lone: bool,
    /// Those of all its copies.
    pub legal: LegalHolds,
}

impl Default for Pace {
    fn default() -> Self {
        let rate = NonZeroU64::new(32_000_000).expect("it is above 0");
        Self { rate, linger: Duration::from_secs(300) }
    }
}

impl Stage {
    /// Why a move is cancelled whose deed has changed since it was booked. A new one may succeed.
    pub const OUTDATED: &str = "its range was moved or split meanwhile";
    /// Why one of the controller's is, when it gives way.
    pub(crate) const OVERRULED: &str = "an operator's move came first";

    /// That of the move `id`.
    pub fn key(id: u64) -> Bytes {
        format!("m/{id:016x}").into()
    }

    /// That of its [`Bookmark`](crate::fleet::Bookmark). A mover of release 0.5.0 has left none.
    pub(crate) fn numbers_key(id: u64) -> Bytes {
        format!("n/{id:016x}").into()
    }
}

impl Part {
    /// Its key.
    pub fn key(&self) -> Bytes {
        format!("{PARTS}{:x}/{:012x}", self.copy.number, self.positions.hull().start).into()
    }
}

impl Saved<Part> {
    /// The last tenure under which it served, if it is complete.
    pub fn tenure(&self) -> Option<Seq> {
        match &self.value.state {
            State::Incoming(_) => None,
            State::Owned => Some(self.version),
            State::Sealed(Move { tenure, .. }) | State::Left(tenure) => Some(*tenure),
        }
    }
}

impl Survey {
    /// What to read for one.
    pub fn scan() -> Scan {
        Scan::prefix(DEEDS_SHARD, SURVEYED)
    }

    /// From what that has `found`.
    pub fn of(site: Site, found: &Reads) -> Result<Self> {
        Self::new(site, found.head.seq, all_of(found)?)
    }

    /// From all of its `entries` at `seq`.
    pub fn new(site: Site, seq: Seq, entries: &[Item]) -> Result<Self> {
        let parts = entries.iter().filter(|item| item.key.starts_with(PARTS.as_bytes()));
        Ok(Self {
            site,
            seq,
            parts: parts.map(|item| saved(&item.value, item.version)).collect::<Result<_>>()?,
            hold: find(entries, HOLD)?,
            census: find(entries, CENSUS)?,
            copies: find(entries, COPIES)?,
            founders: find(entries, FOUNDERS)?,
            retirement: find(entries, RETIREMENT)?,
            skews: entries.iter().filter_map(skew_in).collect::<Result<_>>()?,
            took_from_lone: find::<()>(entries, LONE)?.is_some(),
            indexed: copies_under(index::INDEXED, entries),
            listed: copies_under(crate::post::index::LISTED, entries),
            legal: LegalHolds::among(entries)?,
        })
    }

    /// What requests for one of its deeds need.
    pub fn seat(&self, Saved { value: deed, version }: &Saved<Part>) -> Seat {
        let held = self.legal.of(deed).map(|it| it.name.clone()).collect();
        Seat { deed: deed.key(), tenure: *version, copy: deed.copy, revived: deed.revived, held }
    }

    /// How far the clock of `copy` is ahead of the partition's.
    pub fn skew(&self, copy: Copy) -> Skew {
        self.skews.get(&copy.number).copied().unwrap_or_default()
    }

    /// Whether `part` is from an earlier epoch of the store.
    pub fn is_stale(&self, part: &Part) -> bool {
        part.origin != self.site.origin
    }

    /// Whether `part` takes requests.
    pub fn serves(&self, part: &Part) -> bool {
        part.state == State::Owned && !self.is_stale(part)
    }

    /// The parts that take requests.
    pub fn deeds(&self) -> impl Iterator<Item = &Saved<Part>> {
        self.parts.iter().filter(|part| self.serves(&part.value))
    }

    /// Whether it has a later copy of any of `part`, from its present epoch. If `part` serves, its
    /// store is then on an old copy of its disk. One that is incoming is as late as its source.
    pub(crate) fn outdoes(&self, part: &Saved<Part>) -> bool {
        let tenure = match &part.value.state {
            State::Incoming(booked) => Some(booked.tenure),
            _ => part.tenure(),
        };
        let later = self.parts.iter().filter(|it| it.tenure() > tenure);
        later
            .map(|it| &it.value)
            .any(|it| !self.is_stale(it) && it.positions.overlaps(&part.value.positions))
    }

    /// The part that is moving here, and its move. A store takes one at a time.
    pub fn incoming(&self) -> Option<(&Saved<Part>, &Move)> {
        self.parts.iter().find_map(|part| match &part.value.state {
            State::Incoming(booked) => Some((part, booked)),
            _ => None,
        })
    }

    /// The positions of its hold and of its stale parts. While there are any, it is *held*.
    pub fn unsettled(&self) -> Positions {
        let stale = self.parts.iter().map(|it| &it.value).filter(|part| self.is_stale(part));
        let held = self.hold.as_ref().map(|hold| &hold.value.positions);
        stale.map(|part| &part.positions).chain(held).collect()
    }

    /// Fails while it is held.
    pub(crate) fn check_settled(&self) -> Result<(), Fault> {
        if self.unsettled().is_empty() {
            return Ok(());
        }
        Err(Fault::Unavailable(format!(
            "partition {} waits to be reconciled: see `cluster reconcile`",
            self.site.partition
        )))
    }
}

fn copies_under(prefix: &str, entries: &[Item]) -> BTreeSet<u32> {
    let number = |it: &Item| crate::keys::hex(it.key.strip_prefix(prefix.as_bytes())?);
    entries.iter().filter_map(|it| number(it)?.try_into().ok()).collect()
}

/// The key of the record that has the first shard of `copy` compacted, since letters have left it.
pub(crate) fn letters_dropped(copy: Copy) -> String {
    format!("{DROPPED}{:x}/letters", copy.number)
}

fn skew_in(Item { key, value, .. }: &Item) -> Option<Result<(u32, Skew)>> {
    let copy = crate::keys::hex(key.strip_prefix(Skew::PREFIX.as_bytes())?);
    Some(copy.and_then(|it| it.try_into().ok()).zip(Skew::parse(value)).ok_or_else(unreadable))
}

pub(crate) const NOTES: &str = "note/";

/// What the keys of all notes about `partition` begin with.
pub(crate) fn notes_key(partition: u32) -> String {
    format!("{NOTES}{partition}/")
}

/// The key of the [`Ages`](crate::Ages) that came with `copy`.
pub fn ages_key(copy: Copy) -> Bytes {
    format!("a/{:x}", copy.number).into()
}

/// The key of the linger of what `copy` has left at `tenure`, or what all of those begin with.
pub(crate) fn linger_key(copy: Copy, tenure: Option<Seq>) -> Bytes {
    format!("l/{:x}/{}", copy.number, tenure.map(|it| it.to_string()).unwrap_or_default()).into()
}

/// The entries of a lone scan, which no store cuts short. To act on only some would take the rest for
/// absent.
pub(crate) fn all_of(found: &Reads) -> Result<&[Item]> {
    match &found.answers[..] {
        [Answer::Page(Page { entries, cursor: None })] => Ok(entries),
        _ => Err(Error::Unavailable("a node gave only some of its records".into())),
    }
}

/// The record in `value`, which has `version`.
pub fn saved<T: DeserializeOwned>(value: &[u8], version: Seq) -> Result<Saved<T>> {
    Ok(Saved { value: decode(value)?, version })
}

pub(crate) fn find<T: DeserializeOwned>(entries: &[Item], key: &str) -> Result<Option<Saved<T>>> {
    let found = entries.iter().find(|item| item.key == key);
    found.map(|item| saved(&item.value, item.version)).transpose()
}

/// A record as it is stored.
pub fn encode(record: &impl Serialize) -> Bytes {
    postcard::to_extend(record, vec![FORMAT]).expect("a record always serializes").into()
}

/// The other way.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let record = bytes.strip_prefix(&[FORMAT]).and_then(|rest| postcard::from_bytes(rest).ok());
    record.ok_or_else(unreadable)
}

pub(crate) fn unreadable() -> Error {
    Error::Invalid("a record of the pool cannot be read by this release: use a newer one".into())
}
