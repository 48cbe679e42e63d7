//! The index of a copy's outboxes, by their receivers. So nobody need look at groups that have none.
//! It has the groups with rules too.
//!
//! | Key, in the copy's first shard | Put | Deleted |
//! |---|---|---|
//! | `~COPY,wRECEIVER-SENDER.` | With each letter | By a round that has delivered all, unless it was put again |
//! | `~COPY,kRECEIVER-SENDER.` | With each record of a delivery | With that record |
//! | `~COPY,r-POSITION.` | With each change of a group's rules, each load with ages, and each named mark | With its copy |
//!
//! Both groups have their positions before their names, and an erased sender has `_PAIR` for its name.
//!
//! In a *listed* copy, each outbox with a waiting letter has the first *entry*, and each with a record has
//! one of the two. An entry too many costs a round, which deletes it. None is written below
//! [`Level::SIX`](shardroot_types::Level::SIX), since release 0.6.0 would not keep them up.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use bytes::Bytes;
use shardroot_types::stored::{ENTRIES, POSITION_DIGITS, flag_of_entry};
use shardroot_types::timers::index::flag;
use shardroot_types::{Commit, DEEDS_SHARD, Item, Op, Scan};

use super::{DELIVERED, Delivered, OUTBOX, Outbox, PAIR_DIGITS, Sender, id_of, names_in};
use crate::keys::{self, Copy};
use crate::{Position, Positions, records};

/// What the keys of the records of listed copies begin with, in the deeds' shard.
pub(crate) const LISTED: &str = "s/listed/";
const ERASED: u8 = b'_';
/// The kinds of own key that few groups have: [loads](crate::loads), named marks and [rules](crate::rules).
pub(super) const RULED: [u8; 3] = [b'b', super::NAMED_MARK, b'r'];

/// What an entry says of its outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filed {
    /// It may have letters that have not arrived.
    Waiting = b'w' as isize,
    /// It may keep some that have.
    Kept = b'k' as isize,
}

impl Filed {
    /// The entries of `copy` whose receivers are at `positions`.
    pub(super) fn at(self, copy: Copy, positions: Range<u64>) -> Scan {
        let bound = |text: String| [&self.prefix(copy), text.as_bytes()].concat();
        let [first, last] = [positions.start, positions.end - 1].map(Position);
        Scan::range(copy.first_shard, bound(first.to_string()), bound(format!("{last}~")))
    }

    /// Those for the receiver `name`.
    pub(super) fn to(self, copy: Copy, name: &[u8]) -> Scan {
        Scan::prefix(copy.first_shard, self.stem(copy, name))
    }

    fn prefix(self, copy: Copy) -> Vec<u8> {
        [&flag(copy.number)[..], &[ENTRIES, self as u8]].concat()
    }

    fn stem(self, copy: Copy, receiver: &[u8]) -> Vec<u8> {
        let mut key = self.prefix(copy);
        keys::put_hex(&mut key, Position::of(receiver).0, POSITION_DIGITS);
        keys::put_name(&mut key, receiver);
        key.push(b'-');
        key
    }
}

impl Outbox {
    /// The key of one of its entries. The dot keeps that from ending as an appended key does.
    pub(super) fn entry(&self, copy: Copy, filed: Filed) -> Bytes {
        let mut key = filed.stem(copy, &self.to);
        keys::put_hex(&mut key, self.position().0, POSITION_DIGITS);
        match &self.from {
            Sender::Named(name) => keys::put_name(&mut key, name),
            Sender::Erased(_, pair) => {
                key.push(ERASED);
                key.extend(format!("{pair:0PAIR_DIGITS$x}").bytes());
            }
        }
        key.push(b'.');
        key.into()
    }

    /// Puts that entry.
    pub(super) fn file(&self, copy: Copy, filed: Filed) -> Op {
        put(copy, self.entry(copy, filed))
    }

    /// The same for a new letter of `commit`. Its version must change, even if that skips what is unchanged.
    pub(super) fn file_letter(&self, copy: Copy, commit: &Commit) -> Op {
        match commit.skip_unchanged {
            true => {
                Op::Add { shard: copy.first_shard, key: self.entry(copy, Filed::Waiting), by: 1 }
            }
            false => self.file(copy, Filed::Waiting),
        }
    }

    /// The one that has the entry `key`, and its position.
    pub(super) fn of_entry(key: &[u8]) -> Option<(Position, Self)> {
        let (_, [to, from]) = pieces(key)?;
        let name = |spelled: &[u8]| keys::name_in(&Bytes::copy_from_slice(spelled));
        let position = keys::hex(from.get(..POSITION_DIGITS)?)?;
        let from = match &from[POSITION_DIGITS..] {
            [ERASED, pair @ ..] => {
                Sender::Erased(position, u128::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()?)
            }
            spelled => Sender::Named(name(spelled)?),
        };
        Some((Position(position), Self { from, to: name(to.get(POSITION_DIGITS..)?)? }))
    }
}

fn put(copy: Copy, key: Bytes) -> Op {
    Op::Put { shard: copy.first_shard, key, value: Bytes::from_static(b"0") }
}

/// Puts the entry of a group at `position` that has one of those.
pub(crate) fn file_ruled(copy: Copy, position: Position) -> Op {
    put(copy, ruled_from(copy, position).start)
}

/// Those entries, from the position of the stored key `start` on.
pub(crate) fn ruled_at(copy: Copy, start: &[u8]) -> Scan {
    let digits = start.get(copy.key(b"").len()..).and_then(|it| it.get(..POSITION_DIGITS));
    ruled_from(copy, Position(digits.and_then(keys::hex).unwrap_or(0)))
}

fn ruled_from(copy: Copy, position: Position) -> Scan {
    let prefix = [&flag(copy.number)[..], &[ENTRIES], b"r-"].concat();
    let start = [&prefix, format!("{position}.").as_bytes()].concat().into();
    Scan { start, ..Scan::prefix(copy.first_shard, prefix) }
}

/// The position of the sender or the ruled group in an entry's `key`.
pub(crate) fn position_in(key: &[u8]) -> Option<Position> {
    keys::hex(pieces(key)?.1[1].get(..POSITION_DIGITS)?).map(Position)
}

/// The length of the flag in an entry's `key`, its receiver and its sender.
fn pieces(key: &[u8]) -> Option<(usize, [&[u8]; 2])> {
    let flag = flag_of_entry(key)?;
    let [_, _, groups @ .., b'.'] = &key[flag..] else { return None };
    let (to, from) = groups.split_at(groups.iter().position(|it| *it == b'-')?);
    Some((flag, [to, &from[1..]]))
}

/// Whether `key` is an entry's.
pub(crate) fn is_entry(key: &[u8]) -> bool {
    pieces(key).is_some()
}

/// What a move to `to` makes of a `key` of the copy `from`, if that is an entry of a sender at `positions`.
pub(crate) fn moved(key: &[u8], (from, positions): (Copy, &Positions), to: Copy) -> Option<Bytes> {
    let (length, position) = (pieces(key)?.0, position_in(key)?);
    (key[..length] == flag(from.number) && positions.contains(position))
        .then(|| [&flag(to.number)[..], &key[length..]].concat().into())
}

/// Puts the entries that `copy` needs for a mover's `page`. A letter whose record is on another page
/// counts as waiting.
pub(crate) fn entries_for(page: &[Item], copy: Copy) -> Vec<Op> {
    let of_kind = |kind: u8| {
        let is_own =
            move |it: &&Item| it.key[keys::group_len(&it.key)..].starts_with(&[b'!', kind]);
        let own = page.iter().filter(is_own).filter(|it| names_in(&it.key).is_some());
        own.filter_map(|it| Some((Outbox::of_key(&it.key)?, it)))
    };
    let (mut ops, mut arrived) = (Vec::new(), HashMap::new());
    for (outbox, record) in of_kind(DELIVERED) {
        ops.push(outbox.file(copy, Filed::Kept));
        let record = records::decode::<Delivered>(&record.value);
        arrived.insert(outbox, record.map_or(0, |it| it.last.id));
    }
    let waiting = of_kind(OUTBOX).filter(|it| arrived.get(&it.0) < Some(&id_of(it.1)));
    let mut waiting = Vec::from_iter(waiting.map(|it| it.0));
    waiting.dedup();
    ops.extend(waiting.iter().map(|it| it.file(copy, Filed::Waiting)));
    let is_ruled = |it: &&Item| matches!(it.key[keys::group_len(&it.key)..], [b'!', kind, ..] if RULED.contains(&kind));
    let ruled =
        page.iter().filter(is_ruled).filter_map(|it| Some(keys::split(&it.key)?.1.position));
    ops.extend(BTreeSet::from_iter(ruled).into_iter().map(|it| file_ruled(copy, it)));
    ops
}

/// The key of the record that `copy` is listed.
pub(crate) fn listed(copy: Copy) -> Bytes {
    format!("{LISTED}{:x}", copy.number).into()
}

/// Puts the record that `copy` has every entry that it needs.
pub fn list(copy: Copy) -> Op {
    Op::Put { shard: DEEDS_SHARD, key: listed(copy), value: Bytes::new() }
}

#[cfg(test)]
mod tests {
    use shardroot_types::timers::index::{self, Hint};

    use super::*;

    #[test]
    fn an_entry_names_its_outbox_in_any_copy_and_ends_with_its_copy() {
        let [from, to] = [1, 0x1f].map(|number| Copy { number, first_shard: 1, shards: 1 });
        let names = [&b"a"[..], b"a-b", b"_0", b"Z,./!", b"12345678901234567890"];
        let pairs = names.iter().flat_map(|a| names.map(|b| Outbox::new(a, b)));
        for outbox in pairs.flat_map(|it| [it.disowned(), it]) {
            let (key, position) = (outbox.entry(from, Filed::Kept), outbox.position());
            assert_eq!(Outbox::of_entry(&key), Some((position, outbox.clone())));
            assert!(index::flag(1) < key && key < Hint::bound(1, 0) && Hint::parse(&key).is_none());
            assert!(keys::split(&key).is_none());

            let own = Positions::from(position);
            assert_eq!(moved(&key, (from, &own), to), Some(outbox.entry(to, Filed::Kept)));
            assert_eq!(moved(&key, (from, &Positions::all().without(&own)), to), None);
            assert_eq!(moved(&key, (to, &own), from), None);

            let has = |scan: Scan| scan.start <= key && Some(&key) < scan.end.as_ref();
            let at = Position::of(&outbox.to).0;
            assert!(has(Filed::Kept.at(from, at..at + 1)) && !has(Filed::Kept.at(from, 0..at)));
            assert!(!has(Filed::Waiting.at(from, at..at + 1)));
            assert!(names.iter().all(|it| has(Filed::Kept.to(from, it)) == (outbox.to == it)));
        }
    }
}
