//! The names under which a store keeps its prefixes' highest numbers, and what changes those.
//!
//! A key that ends in 20 digits has a *number*, and is *ahead* while that is above the store's `seq`,
//! as imported ids are. An append goes after the highest that its prefix has had, even if that key is gone.
//!
//! A pool must also carry numbers to another copy, and raise them after a revival. It does that with
//! *markers*: deletes of own keys that belong to no group, and that nobody ever puts. No caller can
//! spell one, and they reach every replica, backup and restore as any operation does.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::commit::{NUMBER_DIGITS, Number, numbered_key, split_number};
use crate::stored::{self, OWN, POSITION_DIGITS, Pieces, hex};
use crate::{Op, Seq, ShardId};

/// A revival passes all `seq`s that may have been lost by this much, so a pool below it has had none.
pub const LEAP: Seq = 1 << 36;

/// A revival adds this part of its leap to each number: over 2^32, so more than a prefix can have lost.
///
/// The shifts of a range sum to that part of its `revived`, so a later revival passes an earlier one's
/// appends even from the same backup. And they are small beside a leap, so that a `seq` which passes a
/// number in one copy also passes what a revival has made of it in another.
pub const SHARE_OF_LEAP: Seq = 16;

/// The kinds of marker. Each is followed by two words in 16 hex digits, and then a number.
const RAISE: u8 = b'#';
const SHIFT: u8 = b'+';
const MARKER_BYTES: usize = 1 + 2 * 16 + NUMBER_DIGITS;

/// Set in the `copy` of an [alias](PrefixId::alias). No store has so many copies.
const ALIAS: u32 = 1 << 31;
/// The positions of an alias: it is in the shard in which it was listed, or in every shard of its copy.
const LISTED: u64 = 0;
const CARRIED: u64 = 1;

/// Stands for a prefix. It has only hashes, since an erased key must leave no name behind.
///
/// They sort by copy and position. Only `copy` differs between the copies of a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PrefixId {
    /// 0 unless the prefix is a group's.
    pub copy: u32,
    position: u64,
    /// For a group's prefix, the first is its lane's [hash](stored::hash).
    hashes: [u64; 2],
}

/// What an operation does to the numbers of its shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The prefix has had this number.
    Raise(PrefixId, Number),
    /// The prefixes may have had so many more than they are known to.
    Shift(Range<PrefixId>, Number),
    /// The prefixes are of a copy that is dropped, and will never serve again.
    Drop(Range<PrefixId>),
}

impl PrefixId {
    /// The length of [`to_bytes`](Self::to_bytes).
    pub const BYTES: usize = 4 + 6 + 16;

    /// Those of all prefixes.
    pub const ALL: Range<Self> = Self { copy: 0, position: 0, hashes: [0; 2] }..Self {
        copy: u32::MAX,
        position: u64::MAX,
        hashes: [u64::MAX; 2],
    };

    /// That of `prefix`, which is a stored key's.
    pub fn of(prefix: &[u8], is_pooled: bool) -> Self {
        match is_pooled.then(|| Pieces::of(prefix)).flatten() {
            Some(Pieces { copy, portable, stem, position }) => {
                Self { copy, position, hashes: [stored::hash(stem), xxh3_64(portable)] }
            }
            None => {
                let hash = xxh3_128(prefix);
                Self { hashes: [(hash >> 64) as u64, hash as u64], ..Self::default() }
            }
        }
    }

    /// Those of the `positions` in `copy`. There is at least one position.
    pub fn range(copy: u32, positions: Range<u64>) -> Range<Self> {
        // No prefix has these hashes, and the position after the last would not fit.
        let end = Self { copy, position: positions.end - 1, hashes: [u64::MAX; 2] };
        Self { copy, position: positions.start, hashes: [0; 2] }..end
    }

    /// An *alias* stands for a prefix that is known only by the `hash` under which release 0.5.0 listed
    /// it in `copy`. That has the copy's number in it, so the alias keeps that number as its *origin*.
    pub fn alias(copy: u32, hash: u64) -> Self {
        Self { copy: copy | ALIAS, position: LISTED, hashes: [copy.into(), hash] }
    }

    /// The alias that moves would have given a group's `prefix`, had it been listed in copy `origin`.
    pub fn carried_alias(prefix: &[u8], origin: u32) -> Option<Self> {
        let Pieces { copy, portable, .. } = Pieces::of(prefix)?;
        let listed = [format!("{origin:x}/").as_bytes(), portable].concat();
        Some(Self::alias(origin, xxh3_64(&listed)).carried_to(copy))
    }

    /// The aliases in a shard of `copy`: those that were listed there, and those that were `carried`.
    pub fn aliases(copy: u32, carried: bool) -> Range<Self> {
        Self::range(copy | ALIAS, LISTED..CARRIED + u64::from(carried))
    }

    /// The copy that has it, if it is an alias.
    pub fn alias_in(&self) -> Option<u32> {
        (self.copy & ALIAS != 0).then_some(self.copy & !ALIAS)
    }

    /// Its origin, if it is an alias.
    pub fn origin(&self) -> Option<u32> {
        self.alias_in().map(|_| self.hashes[0] as u32)
    }

    /// What it is in the `copy` that a move makes.
    pub fn carried_to(self, copy: u32) -> Self {
        match self.alias_in() {
            Some(_) => Self { copy: copy | ALIAS, position: CARRIED, ..self },
            None => Self { copy, ..self },
        }
    }

    /// The [hash](stored::hash) of its lane, if it is in one.
    pub fn lane(&self) -> Option<u64> {
        Some(self.hashes[0]).filter(|&hash| (1..ALIAS).contains(&self.copy) && hash != 0)
    }

    /// Bytes that sort as it does.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..4].copy_from_slice(&self.copy.to_be_bytes());
        bytes[4..10].copy_from_slice(&self.position.to_be_bytes()[2..]);
        bytes[10..].copy_from_slice(self.hashes.map(u64::to_be_bytes).as_flattened());
        bytes
    }

    /// Reads what [`to_bytes`](Self::to_bytes) gave.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let word = |at: Range<usize>| bytes[at].iter().fold(0, |sum, &it| sum << 8 | u64::from(it));
        (bytes.len() == Self::BYTES).then(|| Self {
            copy: word(0..4) as u32,
            position: word(4..10),
            hashes: [word(10..18), word(18..26)],
        })
    }

    /// The marker that tells `shard` of a pooled store that the prefix has had `number`.
    pub fn raise(self, shard: ShardId, number: Number) -> Op {
        self.marker(shard, RAISE, number)
    }

    /// The marker that adds `by` to the numbers of the `positions` in one `shard` of `copy`.
    pub fn shift(shard: ShardId, copy: u32, positions: Range<u64>, by: Number) -> Op {
        Self { copy, position: positions.start, hashes: [0, positions.end] }
            .marker(shard, SHIFT, by)
    }

    /// The same for all of its aliases there.
    pub fn shift_aliases(shard: ShardId, copy: u32, by: Number) -> Op {
        Self::shift(shard, copy | ALIAS, LISTED..CARRIED + 1, by)
    }

    /// What drops those. They belong to no position, so they go only with the last part of their copy.
    pub fn drop_aliases(shard: ShardId, copy: u32) -> Op {
        let place = |position| format!("{:x}/{position:0POSITION_DIGITS$x}", copy | ALIAS);
        let (start, end) = (place(LISTED).into(), Some((place(CARRIED) + "~").into()));
        Op::DeleteRange { shard, start, end, before_seq: None }
    }

    fn marker(self, shard: ShardId, kind: u8, number: Number) -> Op {
        let (Self { copy, position, hashes: [first, second] }, [own, kind]) =
            (self, [OWN, kind].map(char::from));
        let prefix =
            format!("{copy:x}/{position:0POSITION_DIGITS$x}{own}{kind}{first:016x}{second:016x}");
        Op::Delete { shard, key: numbered_key(prefix.as_bytes(), number).into() }
    }
}

impl Effect {
    /// That of a delete in a pooled store, which has none unless it is a marker.
    #[inline]
    pub fn of_delete(key: &[u8]) -> Option<Self> {
        let (head, tail) = key.split_last_chunk::<MARKER_BYTES>()?;
        if head.last() == Some(&OWN) { Self::of_marker(key, tail) } else { None }
    }

    fn of_marker(key: &[u8], tail: &[u8; MARKER_BYTES]) -> Option<Self> {
        let Pieces { copy, portable, stem, position } = Pieces::of(key)?;
        if (stem.len(), portable.len()) != (POSITION_DIGITS + 1, stem.len() + MARKER_BYTES) {
            return None;
        }
        let (hashes, (_, number)) = ([hex(&tail[1..17])?, hex(&tail[17..33])?], split_number(key)?);
        match tail[0] {
            RAISE => Some(Self::Raise(PrefixId { copy, position, hashes }, number)),
            SHIFT if position < hashes[1] => {
                Some(Self::Shift(PrefixId::range(copy, position..hashes[1]), number))
            }
            _ => None,
        }
    }

    /// That of a delete of all versions in a range of a pooled store. It has none unless the range is
    /// whole positions, from `COPY/FIRST` to `COPY/LAST~`. A caller's range lies within a group.
    pub fn of_range(start: &[u8], end: &[u8]) -> Option<Self> {
        let place = |bound: &[u8]| {
            let (copy, position) = bound.split_last_chunk::<POSITION_DIGITS>()?;
            Some((u32::try_from(hex(copy.strip_suffix(b"/")?)?).ok()?, hex(position)?))
        };
        let ((copy, first), (same, last)) = (place(start)?, place(end.strip_suffix(b"~")?)?);
        (copy == same && first <= last).then(|| Self::Drop(PrefixId::range(copy, first..last + 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key_of(op: Op) -> Vec<u8> {
        let Op::Delete { key, .. } = op else { panic!("a marker is a delete") };
        key.into()
    }

    #[test]
    fn a_prefix_has_one_id_in_every_copy_but_for_the_copys_number() {
        let [one, other] = ["1", "2f"].map(|it| format!("{it}/00000000abcdacme/0c/m/"));
        let [one, other] = [one, other].map(|it| PrefixId::of(it.as_bytes(), true));
        assert_eq!(PrefixId { copy: 0x2f, ..one }, other);
        assert_eq!(one.lane(), Some(stored::hash(b"00000000abcdacme/0c/")));
        assert_eq!(PrefixId::from_bytes(&other.to_bytes()), Some(other));
        assert!(PrefixId::range(1, 0xabcd..0xabce).contains(&one));
        assert!(!PrefixId::range(1, 0..0xabcd).contains(&one));
    }

    #[test]
    fn markers_are_read_as_they_were_made() {
        let id = PrefixId::of(b"7/00000000abcdacme/0c/m/", true);
        assert_eq!(Effect::of_delete(&key_of(id.raise(3, 99))), Some(Effect::Raise(id, 99)));
        let shift = Effect::of_delete(&key_of(PrefixId::shift(3, 7, 5..1 << 48, 99)));
        assert_eq!(shift, Some(Effect::Shift(PrefixId::range(7, 5..1 << 48), 99)));
    }

    /// A plain store's keys may be anything.
    #[test]
    fn a_garbled_marker_is_read_without_a_panic() {
        let marker = key_of(PrefixId::shift(3, 7, 5..9, 99));
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100_000 {
            let mut key = marker.clone();
            for _ in 0..rng.u8(1..5) {
                let at = rng.usize(..key.len());
                let put = rng.choice([&b""[..], b"/", b"!", b"+", b"f", b"\xff", b"!!"]).unwrap();
                key.splice(at..at + rng.usize(..2), put.iter().copied());
            }
            let id = PrefixId::of(&key, true);
            assert_eq!(PrefixId::from_bytes(&id.to_bytes()), Some(id));
            if let Some(Effect::Shift(ids, _)) = Effect::of_delete(&key) {
                assert!(ids.start < ids.end);
            }
            assert_eq!(Effect::of_range(&key, &key), None);
        }
    }

    #[test]
    fn no_key_or_range_in_a_lane_is_taken_for_a_marker_or_a_drop() {
        let lane = b"7/00000000abcdacme/0c/";
        let marker = key_of(PrefixId::of(lane, true).raise(3, 99));
        for start in 0..marker.len() {
            assert_eq!(Effect::of_delete(&[lane, &marker[start..]].concat()), None);
        }
        let [start, end] = ["7/000000000000", "7/ffffffffffff~"].map(str::as_bytes);
        assert_eq!(
            Effect::of_range(start, end),
            Some(Effect::Drop(PrefixId::range(7, 0..1 << 48)))
        );
        assert_eq!(Effect::of_range(&[lane, start].concat(), &[lane, end].concat()), None);
    }
}
