//! What a pooled store keeps about its copies, in [`DEEDS_SHARD`].
//!
//! | Key | Value |
//! |---|---|
//! | `s/part/COPY/FIRST` | A [`Part`]. An owned one is a *deed*, and its version is the *tenure* |
//! | `s/hold` | The [`Hold`] of a reconcile |
//! | `s/census` | The catalogue whose bookings it takes |
//! | `s/copies` | The highest number that it has given to a copy |
//! | `s/founders` | The stores among which the pool's positions were first shared |
//! | `m/ID` | How a move to it stands. It is never removed |
//! | `a/COPY` | The ages that came with a copy. The version is the `seq` of its take |

use std::num::NonZeroU64;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardroot_types::{DEEDS_SHARD, Error, Item, Origin, Result, Scan, Seq};

use crate::keys::Copy;
use crate::{Positions, Seat};

/// The first byte of every record.
const FORMAT: u8 = 1;

const SURVEYED: &str = "s/";
const PARTS: &str = "s/part/";
pub(crate) const HOLD: &str = "s/hold";
pub(crate) const CENSUS: &str = "s/census";
pub(crate) const COPIES: &str = "s/copies";
pub(crate) const FOUNDERS: &str = "s/founders";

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
}

impl Default for Pace {
    fn default() -> Self {
        let rate = NonZeroU64::new(32_000_000).expect("it is above 0");
        Self { rate, linger: Duration::from_secs(300) }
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

    /// What requests for it need, if it is a deed.
    pub fn seat(&self) -> Seat {
        Seat { deed: self.value.key(), tenure: self.version, copy: self.value.copy }
    }
}

impl Survey {
    /// What to read for one.
    pub fn scan() -> Scan {
        Scan::prefix(DEEDS_SHARD, SURVEYED)
    }

    /// From the `entries` that this gave at `seq`.
    pub fn new(site: Site, seq: Seq, entries: &[Item]) -> Result<Self> {
        fn one<T: DeserializeOwned>(entries: &[Item], key: &str) -> Result<Option<Saved<T>>> {
            entries.iter().find(|item| item.key == key).map(saved).transpose()
        }
        let parts = entries.iter().filter(|item| item.key.starts_with(PARTS.as_bytes()));
        Ok(Self {
            site,
            seq,
            parts: parts.map(saved).collect::<Result<_>>()?,
            hold: one(entries, HOLD)?,
            census: one(entries, CENSUS)?,
            copies: one(entries, COPIES)?,
            founders: one(entries, FOUNDERS)?,
        })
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
}

pub(crate) fn saved<T: DeserializeOwned>(item: &Item) -> Result<Saved<T>> {
    Ok(Saved { value: decode(&item.value)?, version: item.version })
}

/// A record as it is stored.
pub fn encode(record: &impl Serialize) -> Bytes {
    postcard::to_extend(record, vec![FORMAT]).expect("a record always serializes").into()
}

/// The other way.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let record = bytes.strip_prefix(&[FORMAT]).and_then(|rest| postcard::from_bytes(rest).ok());
    let why = "a record of the pool cannot be read by this release: use a newer one";
    record.ok_or_else(|| Error::Invalid(why.into()))
}
