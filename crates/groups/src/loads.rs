//! The ages that a group's keys were loaded with.
//!
//! A commit with backdates leaves a *load* among its group's own keys, `!bBIRTH-SEQ`. Its value is the
//! spans of the commit's puts, and its version is theirs. `BIRTH` is when they were first written, on
//! their copy's [clock](shardroot_types::timers). So a load moves with its group, and those that a
//! rule has come to lie at the start.

#[cfg(feature = "host")]
mod pass;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::timers::{DIGITS, Skew};
use shardroot_types::{Blank, DEEDS_SHARD, Fill, Item, Op, Result, Scan, Seq};

#[cfg(feature = "host")]
pub(crate) use self::pass::Pass;
use crate::keys::{self, Copy};
use crate::{Ages, records};

/// What the keys of a group's loads have after its name.
const LOADS: &[u8] = b"!b";
/// A birth may lie before its clock began, so it is stored with this added. No age counts for more.
const BIAS: u64 = 1 << (4 * DIGITS - 1);

/// Keys of one lane, from the first through the last. Each is given without its group.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Span(Bytes, Bytes);

/// A commit's backdates so far.
#[derive(Default)]
pub(crate) struct Backdates {
    spans: Vec<Span>,
    /// The lowest.
    age: Option<Duration>,
}

/// How old the keys in one copy are, at least.
pub struct KeyAges {
    versions: Ages,
    loaded: BTreeMap<Seq, Duration>,
}

impl Backdates {
    /// Takes one in, from the stored key `first` through `last`.
    pub fn add(&mut self, [first, last]: [Bytes; 2], age: Duration) {
        self.spans.push(Span(rest_of(&first), rest_of(&last)));
        self.age = self.age.into_iter().chain([age]).min();
    }

    /// Puts their load in their place among `ops`, which have the stored keys of `group`.
    pub fn save(mut self, copy: Copy, group: &[u8], ops: &mut Vec<Op>) -> Result<(), String> {
        let Some(age) = self.age else { return Ok(()) };
        if self.spans.iter().any(|Span(first, last)| first > last) {
            return Err("backdate has its first key after its last; swap them".into());
        }
        self.spans.sort_unstable();
        self.spans.dedup_by(|later, earlier| {
            let overlaps = later.0 <= earlier.1;
            if overlaps && later.1 > earlier.1 {
                earlier.1 = later.1.clone();
            }
            overlaps
        });
        // So a key's version alone tells its age.
        let is_covered = |op: &Op| match op {
            // That of a rule.
            Op::Add { shard: DEEDS_SHARD, .. } => true,
            Op::Put { key, .. } => {
                let key = rest_of(key);
                let below = &self.spans[..self.spans.partition_point(|it| it.0 <= key)];
                below.last().is_some_and(|it| key <= it.1)
            }
            op => !matches!(op, Op::Add { .. } | Op::Append { .. } | Op::PutWith { .. }),
        };
        if !ops.iter().all(is_covered) {
            return Err("a group's commit with backdates may write only puts within them".into());
        }
        ops.retain(|op| !matches!(op, Op::Backdate { .. }));
        let (key, at) = ([group, LOADS, b"-"].concat().into(), group.len() + LOADS.len());
        let birth = Duration::from_micros(BIAS).saturating_sub(age);
        let birth = Blank::of_key(at, Fill::Deadline(birth, Skew::key(copy.number)));
        let (value, blanks) =
            (records::encode(&self.spans), [birth, Blank::of_key(at + 1, Fill::Seq)]);
        ops.push(Op::PutWith { shard: copy.first_shard, key, value, blanks: blanks.into() });
        Ok(())
    }
}

impl KeyAges {
    /// From the ages of its `versions`, and the loads among some `own` keys when its clock has `now`.
    pub fn new(
        versions: Ages,
        now: Option<u64>,
        own: impl Iterator<Item = Result<Item>>,
    ) -> Result<Self> {
        let mut loaded = BTreeMap::new();
        for (now, item) in now.into_iter().cycle().zip(own) {
            let Item { key, version, .. } = item?;
            let age = |birth| Duration::from_micros((now + BIAS).saturating_sub(birth));
            loaded.extend(birth_in(&key).map(|birth| (version, age(birth))));
        }
        Ok(Self { versions, loaded })
    }

    /// That of a key with this `version`.
    pub fn of(&self, version: Seq) -> Duration {
        self.loaded.get(&version).copied().unwrap_or_default().max(self.versions.of(version))
    }
}

/// The loads of a `group` of `copy`, which is given as its stored keys begin.
pub fn scan(copy: Copy, group: &[u8]) -> Scan {
    Scan::prefix(copy.first_shard, [&group[..keys::group_len(group)], LOADS].concat())
}

fn rest_of(key: &Bytes) -> Bytes {
    key.slice(keys::group_len(key)..)
}

/// The `BIRTH` in `key`, if that is a load's.
fn birth_in(key: &[u8]) -> Option<u64> {
    keys::hex(key[keys::group_len(key)..].strip_prefix(LOADS)?.get(..DIGITS)?)
}
