//! The values that a group's commits end while it is under a legal hold.
//!
//! They are among the group's own keys, in the order in which they ended:
//!
//! | Key | Value |
//! |---|---|
//! | `COPY/GROUP!v` | The bytes of all the others, in decimal |
//! | `COPY/GROUP!vENDED-PLACE` | A [`Record`], as far as a value can hold it |
//! | The same and `+` | The rest of one that fills a value |
//! | `COPY/GROUP!v#HASH+` | Nothing. While a key with that hash has the same version, `add`s wrote its value under the hold |

use bytes::Bytes;

use crate::stored::{OWN, group_len};
use crate::timers::{PLACE_DIGITS, spell};
use crate::{Commit, Expect, Seq, ShardId, limits};

/// What those keys have after their group.
pub const SHELF: [u8; 2] = [OWN, b'v'];
/// Ends each key there that begins no record.
pub const REST: u8 = b'+';

const _: () = assert!(limits::KEY_BYTES <= u16::MAX as usize);

/// A value that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// What follows the group in its stored key.
    pub key: &'a [u8],
    /// As it was.
    pub value: &'a [u8],
    /// The `seq` that wrote it.
    pub version: Seq,
}

impl<'a> Record<'a> {
    /// As it is stored.
    pub fn encode(&self) -> Vec<u8> {
        let length = (self.key.len() as u16).to_le_bytes();
        [&self.version.to_le_bytes()[..], &length, self.key, self.value].concat()
    }

    /// The other way.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (version, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (key, value) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(Self { key, value, version: Seq::from_le_bytes(*version) })
    }
}

/// The first of the keys of a `group`, which is given as its stored keys begin.
pub fn shelf(group: &[u8]) -> Bytes {
    [group, &SHELF].concat().into()
}

/// The key on `shelf` of the value at this `place` among those that commit `seq` ends.
pub fn key(shelf: &[u8], seq: Seq, place: usize) -> Vec<u8> {
    [shelf, &spell(seq), format!("-{place:0PLACE_DIGITS$x}").as_bytes()].concat()
}

/// The bytes that it takes to keep the `value` of that stored `key`.
pub fn size(key: &[u8], value: &[u8]) -> usize {
    let place = SHELF.len() + spell(0).len() + 1 + PLACE_DIGITS;
    place + size_of::<Seq>() + size_of::<u16>() + key.len() + value.len()
}

/// The key whose version is that of the last `add` to the stored `counter` under its group's hold. A
/// writer who could find two counters with one such key could end a value unpreserved.
pub fn counter_key(counter: &[u8]) -> Vec<u8> {
    let (group, rest) = counter.split_at(group_len(counter));
    [group, &SHELF, b"#", &blake3::hash(rest).to_hex().as_bytes()[..40], &[REST]].concat()
}

/// The count that a [`shelf`] has as its `value`.
pub fn bytes_in(value: &[u8]) -> u64 {
    str::from_utf8(value).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}

impl Commit {
    /// Adds an [`Expect::Preserving`] of that stored `group`, whose own keys lie in `shard`.
    pub fn preserving(self, shard: ShardId, group: &[u8]) -> Self {
        self.when(shard, shelf(group), Expect::Preserving)
    }
}
