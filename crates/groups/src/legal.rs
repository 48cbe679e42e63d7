//! Legal holds. These always hold:
//!
//! 1. While a group has a hold, each value that a commit ends is [preserved] by that commit, unless
//!    `add`s both wrote and ended it under the hold. No rule or erasure applies.
//! 2. A hold is set or removed only with a new tenure for its group's deed. Whatever changes a group's
//!    keys rests on the deed that it read with the holds, so nothing that was made before applies after.
//! 3. The holds of a part that does not serve never change. A take copies those of its seal.
//!
//! A hold is the record `s/legal/COPY/GROUP/NAME`, and its version is the `seq` that set it.

use std::collections::BTreeMap;

use bytes::Bytes;
use shardroot_types::preserved::{self, REST, Record};
use shardroot_types::{Commit, DEEDS_SHARD, Expect, Item, Op, Page, Scan, Seq, limits};

use crate::edits::Edits;
use crate::keys::{self, Copy};
use crate::records::{self, DROPPED, HOLD, Part, Saved, Survey};
use crate::{Fault, Position, Positions, Result};

const LEGAL: &str = "s/legal/";
/// Ends the key that has a copy's first shard compacted, once preserved values are deleted. It drops no part.
pub(crate) const RELEASED: &str = "/preserved";
/// Every survey has them all.
const MOST_IN_A_PARTITION: usize = 4096;
const NAME_BYTES: usize = 128;
/// A page of preserved values ends once it has so many, or so many bytes.
const PAGE: (usize, usize) = (4096, 1 << 20);

/// A store's held groups, by what their stored keys begin with.
#[derive(Clone, Debug, Default)]
pub struct LegalHolds(BTreeMap<Bytes, HeldGroup>);

/// One group's holds in one copy.
#[derive(Clone, Debug)]
pub struct HeldGroup {
    /// The group's.
    pub name: Bytes,
    position: Position,
    /// By name, the `seq` that set each. Never none.
    pub holds: BTreeMap<String, Seq>,
}

/// A value that ended under a hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Preserved {
    /// The name of its key's lane.
    pub lane: Bytes,
    /// Its key as its caller wrote it, and its version.
    pub item: Item,
    /// The `seq` that replaced or deleted it.
    pub ended: Seq,
}

impl LegalHolds {
    /// Those among the `entries` of a survey.
    pub(crate) fn among(entries: &[Item]) -> shardroot_types::Result<Self> {
        let mut groups = BTreeMap::new();
        for Item { key, value, version } in entries {
            let Some(stored) = key.strip_prefix(LEGAL.as_bytes()) else { continue };
            let (name, position, hold): (Bytes, u64, String) = records::decode(value)?;
            let new = HeldGroup { name, position: Position(position), holds: BTreeMap::new() };
            let group = Bytes::copy_from_slice(&stored[..keys::group_len(stored)]);
            groups.entry(group).or_insert(new).holds.insert(hold, *version);
        }
        Ok(Self(groups))
    }

    /// Whether the stored `key` is of a held group.
    pub fn cover(&self, key: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains_key(&key[..keys::group_len(key)])
    }

    /// The held groups at `positions` of `copy`.
    pub fn at<'a>(
        &'a self,
        copy: Copy,
        positions: &'a Positions,
    ) -> impl Iterator<Item = &'a HeldGroup> {
        let all = self.0.range(copy.key(b"")..copy.key(b"~")).map(|it| it.1);
        all.filter(|it| positions.contains(it.position))
    }

    /// Those of `part`.
    pub fn of<'a>(&'a self, part: &'a Part) -> impl Iterator<Item = &'a HeldGroup> {
        self.at(part.copy, &part.positions)
    }

    fn find(&self, copy: Copy, group: &[u8]) -> Option<&HeldGroup> {
        self.0.get(&stored(copy, group))
    }
}

impl HeldGroup {
    /// The operations of a take that give `copy` its holds.
    pub(crate) fn carry(&self, copy: Copy) -> impl Iterator<Item = Op> {
        self.holds.iter().map(move |(hold, &version)| {
            let (key, value) = record(copy, &self.name, hold);
            Op::PutAt { shard: DEEDS_SHARD, key, value, version }
        })
    }

    /// Those that take them from `copy`, as its keys are dropped.
    pub(crate) fn forget(&self, copy: Copy) -> impl Iterator<Item = Op> {
        let keys = self.holds.keys().map(move |hold| record(copy, &self.name, hold).0);
        keys.map(|key| Op::Delete { shard: DEEDS_SHARD, key })
    }

    /// The shard and the key of the count of its preserved bytes in `copy`.
    pub fn shelf(&self, copy: Copy) -> (u32, Bytes) {
        (copy.first_shard, preserved::shelf(&stored(copy, &self.name)))
    }
}

impl Survey {
    /// The commit that sets the hold `name` on `group`, which lies under `deed`. If that is set, it only
    /// ends the tenure, so that no earlier call to remove it can still apply.
    pub fn set_hold(&self, deed: &Saved<Part>, group: &[u8], name: &str) -> Result<Commit> {
        let (commit, copy) = (self.new_tenure(deed, name)?, deed.value.copy);
        if self.legal.find(copy, group).is_some_and(|it| it.holds.contains_key(name)) {
            return Ok(commit);
        }
        let served = self.deeds().flat_map(|it| self.legal.of(&it.value));
        if served.map(|it| it.holds.len()).sum::<usize>() >= MOST_IN_A_PARTITION {
            return Err(Fault::Refused(format!(
                "a partition can have {MOST_IN_A_PARTITION} legal holds: move the group to another"
            )));
        }
        let (key, value) = record(copy, group, name);
        Ok(commit.put(DEEDS_SHARD, key, value))
    }

    /// The commit that removes it, and with the last the preserved values. If it is not set, it only
    /// ends the tenure.
    pub fn remove_hold(&self, deed: &Saved<Part>, group: &[u8], name: &str) -> Result<Commit> {
        let (commit, copy) = (self.new_tenure(deed, name)?, deed.value.copy);
        let Some(held) = self.legal.find(copy, group).filter(|it| it.holds.contains_key(name))
        else {
            return Ok(commit);
        };
        let commit = commit.delete(DEEDS_SHARD, record(copy, group, name).0);
        if held.holds.len() > 1 {
            return Ok(commit);
        }
        let (shard, shelf) = held.shelf(copy);
        let Scan { start, end, .. } = Scan::prefix(shard, shelf);
        // So that every replica compacts them away.
        let dropped = format!("{DROPPED}{:x}{RELEASED}", copy.number);
        let commit = commit.record(dropped, &Copy { shards: 1, ..copy });
        Ok(commit.op(Op::DeleteRange { shard, start, end, before_seq: None }))
    }

    fn new_tenure(&self, deed: &Saved<Part>, name: &str) -> Result<Commit> {
        if !(1..=NAME_BYTES).contains(&name.len()) {
            let length = name.len();
            let why = format!("a hold's name has 1 to {NAME_BYTES} bytes, not {length}");
            return Err(Fault::Refused(why));
        }
        assert!(self.serves(&deed.value), "only a deed's holds change");
        // A reconcile has read the deed, and is about to replace it.
        self.check_settled()?;
        let commit = Commit::new().when(DEEDS_SHARD, HOLD, Expect::Absent);
        Ok(commit.replace(deed, [deed.value.clone()]))
    }
}

impl Preserved {
    /// A page of those of `group` in `copy`, in the order in which they ended, and where the next begins.
    /// A `cursor` is empty at first, and holds in any copy.
    pub fn page(
        scan: impl Fn(Scan) -> shardroot_types::Result<Page>,
        (copy, group): (Copy, &[u8]),
        cursor: &[u8],
    ) -> shardroot_types::Result<(Vec<Self>, Option<Bytes>)> {
        let (group, shard) = (stored(copy, group), copy.first_shard);
        let shelf = preserved::shelf(&group);
        let all = Scan { limit: PAGE.0, max_bytes: PAGE.1, ..Scan::prefix(shard, shelf.clone()) };
        // The count and the counters' keys lie before the first record.
        let page = scan(all.resume([&shelf[..], cursor.max(b"0")].concat().into()))?;
        let mut found = Vec::new();
        for Item { key, mut value, version: ended } in page.entries {
            if key.ends_with(&[REST]) {
                continue;
            }
            if value.len() == limits::VALUE_BYTES {
                let rest = scan(Scan::prefix(shard, [&key[..], &[REST]].concat()))?.entries.pop();
                value = [value, rest.ok_or_else(records::unreadable)?.value].concat().into();
            }
            let record = Record::decode(&value).ok_or_else(records::unreadable)?;
            let whole = Bytes::from([&group[..], record.key].concat());
            let lane = keys::lane_of(&whole).ok_or_else(records::unreadable)?.into();
            let (key, version) = (whole.slice(keys::prefix_len(&whole)..), record.version);
            let item = Item { key, value: value.slice_ref(record.value), version };
            found.push(Self { lane, item, ended });
        }
        Ok((found, page.cursor.map(|it| it.slice(shelf.len()..))))
    }
}

/// What the stored keys of the `group` of that name begin with.
fn stored(copy: Copy, group: &[u8]) -> Bytes {
    let prefix = copy.group_prefix(group);
    prefix.slice(..keys::group_len(&prefix))
}

/// The key and the value of a `hold`.
fn record(copy: Copy, group: &[u8], hold: &str) -> (Bytes, Bytes) {
    let mut key = [LEGAL.as_bytes(), &stored(copy, group), b"/"].concat();
    keys::put_name(&mut key, hold.as_bytes());
    (key.into(), records::encode(&(group, Position::of(group).0, hold)))
}
