//! How a group's keys are stored.
//!
//! A stored key is `COPY/` and a *stem*, then the caller's key. The stem is the position in 12 hex
//! digits, the group, `/0`, the lane and `/`. In names, `Z` and any byte but a letter or a digit become
//! `Z` and two hex digits. So no stem begins with another, and none has a pattern's `*`.
//!
//! A group's *own keys*, such as its rules, have `!` after the group and no further `/`, so no pattern
//! matches them. Their stem ends with the `!`, and they lie in the copy's first shard. Only
//! [marks](shardroot_types::timers::index) lie with their lanes.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub(crate) use shardroot_types::stored::hex;
use shardroot_types::stored::{MARKS, OWN, POSITION_DIGITS, Pieces, ends_of_pieces};
pub use shardroot_types::stored::{group_len, hash};
use shardroot_types::{Group, Op, Scan, ShardId, limits};

use crate::{Position, Positions};

const ESCAPE: u8 = b'Z';
const LONGEST_PREFIX: usize =
    9 + POSITION_DIGITS + 3 * (limits::GROUP_BYTES + limits::LANE_BYTES) + 3;
const _: () = assert!(LONGEST_PREFIX + limits::GROUP_KEY_BYTES <= limits::KEY_BYTES);

/// One store's data for a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copy {
    /// Its store has never given this to another, and it is above 0.
    pub number: u32,
    /// The first of its shards.
    pub first_shard: ShardId,
    /// How many it has.
    pub shards: u32,
}

/// The pieces of a stored key.
pub struct Stored<'a> {
    /// All that follows the copy's number and its `/`.
    pub portable: &'a [u8],
    /// The start of that.
    pub stem: &'a [u8],
    /// Its group's.
    pub position: Position,
}

impl Copy {
    /// Its shards.
    pub fn all_shards(&self) -> Range<ShardId> {
        self.first_shard..self.first_shard + self.shards
    }

    /// The shard of the lane whose stem has `hash`.
    pub fn shard_of(&self, hash: u64) -> ShardId {
        self.first_shard + (hash % u64::from(self.shards)) as u32
    }

    /// Appends what all of its keys begin with.
    pub fn put_prefix(&self, out: &mut Vec<u8>) {
        put_hex(out, self.number.into(), self.number.max(1).ilog(16) as usize + 1);
        out.push(b'/');
    }

    /// Its key for what is `portable` in another copy's.
    pub fn key(&self, portable: &[u8]) -> Bytes {
        let mut key = Vec::with_capacity(9 + portable.len());
        self.put_prefix(&mut key);
        key.extend_from_slice(portable);
        key.into()
    }

    /// The keys in `shard` of the positions in `interval`.
    pub fn span(&self, shard: ShardId, interval: Range<u64>) -> Scan {
        // Names have only letters and digits, which all lie below this.
        let above = format!("{}~", Position(interval.end - 1));
        let first = Position(interval.start).to_string();
        Scan::range(shard, self.key(first.as_bytes()), self.key(above.as_bytes()))
    }

    /// The pieces of `key`, if it is one of this copy's in `positions`.
    pub fn holds<'a>(&self, key: &'a [u8], positions: &Positions) -> Option<Stored<'a>> {
        let (number, stored) = split(key)?;
        (number == self.number && positions.contains(stored.position)).then_some(stored)
    }

    /// Whether an operation on `key` is about every lane of groups in `positions`, or all their marks. Its commit does just
    /// what it would with that operation in each of this copy's shards.
    pub fn spans_lanes(&self, key: &[u8], positions: &Positions) -> bool {
        if key.ends_with(&[OWN, MARKS]) && group_len(key) + 2 == key.len() {
            return self.holds(key, positions).is_some();
        }
        let mut pieces = key.splitn(4, |&byte| byte == b'/');
        let [Some(number), Some(group), Some(lane), rest] = [(); 4].map(|()| pieces.next()) else {
            return false;
        };
        let is_inside = |digits| hex(digits).is_some_and(|it| positions.contains(Position(it)));
        (lane == b"*" || rest.is_none())
            && hex(number) == Some(self.number.into())
            && (group == b"*" || group.get(..POSITION_DIGITS).is_some_and(is_inside))
    }

    /// One of the own keys of the group `name`.
    pub fn own_key(&self, position: Position, name: &[u8], rest: &[u8]) -> Bytes {
        assert!(!rest.contains(&b'/'), "a pattern could match it");
        let mut portable = Vec::new();
        put_hex(&mut portable, position.0, POSITION_DIGITS);
        put_name(&mut portable, name);
        self.key(&[&portable[..], &[OWN], rest].concat())
    }

    /// The keys of the lanes that `group` lists, or of all.
    pub fn scans(&self, group: &Group) -> Vec<Scan> {
        let scans = |prefix: Bytes| {
            let own = split(&prefix).map(|(_, it)| self.shard_of(hash(it.stem)));
            let shards = own.map_or(self.all_shards(), |shard| shard..shard + 1);
            shards.map(move |shard| Scan::prefix(shard, prefix.clone()))
        };
        self.lane_prefixes(group).into_iter().flat_map(scans).collect()
    }

    /// Those of the lanes that `group` lists, or else the one that all of its lanes share.
    pub(crate) fn lane_prefixes(&self, group: &Group) -> Vec<Bytes> {
        let of_lane = |lane: &Bytes| self.lane_prefix(&group.name, lane);
        let lanes = std::collections::BTreeSet::from_iter(group.lanes.iter().map(of_lane));
        if lanes.is_empty() {
            vec![self.group_prefix(&group.name)]
        } else {
            lanes.into_iter().collect()
        }
    }

    /// What the keys of one `lane` of the group `name` begin with.
    pub fn lane_prefix(&self, name: &[u8], lane: &[u8]) -> Bytes {
        let mut prefix = self.group_prefix(name).to_vec();
        put_lane(&mut prefix, lane);
        prefix.into()
    }

    /// What the keys of the group `name` begin with.
    pub fn group_prefix(&self, name: &[u8]) -> Bytes {
        let mut prefix = Vec::new();
        self.put_prefix(&mut prefix);
        put_group(&mut prefix, Position::of(name), name);
        prefix.into()
    }
}

/// Appends what the stems of the group `name` begin with.
pub fn put_group(out: &mut Vec<u8>, position: Position, name: &[u8]) {
    put_hex(out, position.0, POSITION_DIGITS);
    put_name(out, name);
    // The digit gives all lanes one shape in tables, the one with no name too.
    out.extend_from_slice(b"/0");
}

/// Appends the rest of a stem.
pub fn put_lane(out: &mut Vec<u8>, lane: &[u8]) {
    put_name(out, lane);
    out.push(b'/');
}

/// How many bytes of a stored key come before the caller's.
pub fn prefix_len(key: &[u8]) -> usize {
    ends_of_pieces(key).nth(2).unwrap_or(0)
}

/// The lane that a stored key is in.
pub fn lane_of(key: &[u8]) -> Option<Vec<u8>> {
    let mut ends = ends_of_pieces(key).skip(1);
    name_in(&Bytes::copy_from_slice(key.get(ends.next()? + 1..ends.next()? - 1)?)).map(Vec::from)
}

/// The position and the name of the group that a stored key has `spelled` in its second piece.
pub fn group_in(spelled: &Bytes) -> Option<(Position, Bytes)> {
    let position = Position(hex(spelled.get(..POSITION_DIGITS)?)?);
    Some((position, name_in(&spelled.slice(POSITION_DIGITS..))?))
}

/// The name that a stored key has `spelled`.
pub fn name_in(spelled: &Bytes) -> Option<Bytes> {
    if !spelled.contains(&ESCAPE) {
        return Some(spelled.clone());
    }
    let (mut spelled, mut name) = (&spelled[..], Vec::with_capacity(spelled.len()));
    while let Some(&byte) = spelled.split_off_first() {
        name.push(if byte == ESCAPE { hex(spelled.split_off(..2)?)? as u8 } else { byte });
    }
    Some(name.into())
}

/// The copy's number in a stored key, and the rest.
pub fn split(key: &[u8]) -> Option<(u32, Stored<'_>)> {
    let Pieces { copy, portable, stem, position } = Pieces::of(key)?;
    Some((copy, Stored { portable, stem, position: Position(position) }))
}

pub(crate) fn put_name(out: &mut Vec<u8>, name: &[u8]) {
    for &byte in name {
        if byte.is_ascii_alphanumeric() && byte != ESCAPE {
            out.push(byte);
        } else {
            out.push(ESCAPE);
            put_hex(out, byte.into(), 2);
        }
    }
}

pub(crate) fn put_hex(out: &mut Vec<u8>, number: u64, digits: usize) {
    out.extend((0..digits).rev().map(|at| b"0123456789abcdef"[(number >> (4 * at)) as usize % 16]));
}

macro_rules! first_key {
    ($op:expr) => {
        match $op {
            Op::Put { shard, key, .. }
            | Op::PutAt { shard, key, .. }
            | Op::Delete { shard, key }
            | Op::Add { shard, key, .. }
            | Op::DeleteAfter { shard, key, .. }
            | Op::PutWith { shard, key, .. }
            | Op::Append { shard, prefix: key, .. }
            | Op::DeleteRange { shard, start: key, .. }
            | Op::Expire { shard, pattern: key, .. } => Some((shard, key)),
            Op::SetRetention { .. } | Op::Backdate { .. } => None,
        }
    };
}

/// The shard of `op`, and the key that says which lane it changes.
pub fn of_op(op: &Op) -> Option<(ShardId, &Bytes)> {
    first_key!(op).map(|(shard, key)| (*shard, key))
}

/// The same, to change.
pub fn of_op_mut(op: &mut Op) -> Option<(&mut ShardId, &mut Bytes)> {
    first_key!(op)
}
