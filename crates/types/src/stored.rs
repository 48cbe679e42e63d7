//! The pieces of a key in a pooled store: `COPY/`, a *stem*, and the caller's key.
//!
//! A stem is a position in 12 hex digits and a group's name, then a lane between two `/`. The stem
//! of one of a group's *own keys* ends with `!` instead, and such a key has no further `/`. That of
//! a [mark](crate::timers::index) goes on with `l` and its lane's hash, so it lies in that lane's shard.

use xxhash_rust::xxh3::xxh3_64;

/// Ends the stem of a group's own keys.
pub const OWN: u8 = b'!';

/// Follows that in a mark.
pub const MARKS: u8 = b'l';
const HASH_DIGITS: usize = 16;

/// Follows a copy's [flag](crate::timers::index::flag) in the entries of its index of outboxes and rules.
/// So they lie between the flags and the hints of its timers, and end with those.
pub const ENTRIES: u8 = b',';

/// The length of a position in a key.
pub const POSITION_DIGITS: usize = 12;

/// The pieces of a stored key.
pub struct Pieces<'a> {
    /// The number of its copy.
    pub copy: u32,
    /// All that follows that and its `/`.
    pub portable: &'a [u8],
    /// The start of that.
    pub stem: &'a [u8],
    /// Its group's.
    pub position: u64,
}

impl<'a> Pieces<'a> {
    /// Those of `key`, if it is a group's.
    pub fn of(key: &'a [u8]) -> Option<Self> {
        let mut ends = ends_of_pieces(key);
        let own = || match key.split_at(group_len(key)) {
            (group, [OWN, MARKS, rest @ ..]) if rest.len() >= HASH_DIGITS => {
                Some(group.len() + 2 + HASH_DIGITS)
            }
            (group, rest) => rest.starts_with(&[OWN]).then_some(group.len() + 1),
        };
        let (start, end) = (ends.next()?, ends.nth(1).or_else(own)?);
        let (portable, stem) = (&key[start..], key.get(start..end)?);
        let position = hex(stem.get(..POSITION_DIGITS)?)?;
        Some(Self { copy: hex(&key[..start - 1])?.try_into().ok()?, portable, stem, position })
    }
}

/// Picks a lane's shard. Stored keys depend on it, so it may never change.
pub fn hash(stem: &[u8]) -> u64 {
    match stem.split_last_chunk::<HASH_DIGITS>() {
        _ if stem.ends_with(&[OWN]) => 0,
        Some(([.., OWN, MARKS], lane)) => hex(lane).unwrap_or(0),
        _ => xxh3_64(stem),
    }
}

/// How many bytes of a stored key name its copy and its group.
pub fn group_len(key: &[u8]) -> usize {
    let mut ends = key.iter().enumerate().filter(|(_, byte)| [b'/', OWN].contains(byte));
    ends.nth(1).map_or(key.len(), |(at, _)| at)
}

/// The length of the flag in `key`, if that is one of the [`ENTRIES`].
pub fn flag_of_entry(key: &[u8]) -> Option<usize> {
    let flag = key.strip_prefix(b"~")?.iter().position(|it| !it.is_ascii_hexdigit())? + 1;
    (key[flag] == ENTRIES).then_some(flag)
}

/// The places that follow each `/`.
pub fn ends_of_pieces(key: &[u8]) -> impl Iterator<Item = usize> {
    key.iter().enumerate().filter(|(_, byte)| **byte == b'/').map(|(at, _)| at + 1)
}

/// The number that `digits` spell.
pub fn hex(digits: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}
