//! What a store reads in replication's notes: the start of an epoch, and the partition's levels.
//!
//! ```text
//! note = [ 0x00 epoch:u64 ] [ 0x7f floor:u8 level:u8 ] rest
//! ```
//!
//! Both travel in the log, so exactly those copies have them that hold the entry.

use bytes::Bytes;
use shardroot_types::{Level, Levels};

/// Release 0.5.0 takes it for a count of members, and refuses the note.
const LEVELS: u8 = 0x7f;

/// A note that puts the store in `epoch` once it is saved, unless that is 0. `rest` must not start
/// with a zero byte.
pub fn join(epoch: u64, rest: Vec<u8>) -> Bytes {
    if epoch == 0 { rest } else { [&[0], &epoch.to_le_bytes()[..], &rest].concat() }.into()
}

/// What [`join`] was given.
pub fn split(note: &[u8]) -> (u64, &[u8]) {
    let marked = note.strip_prefix(&[0]).and_then(<[u8]>::split_first_chunk);
    marked.map_or((0, note), |(epoch, rest)| (u64::from_le_bytes(*epoch), rest))
}

/// The start of a `rest` for [`join`] that gives the partition `levels` once it is saved.
pub fn begin_with(levels: Levels) -> Vec<u8> {
    vec![LEVELS, levels.floor.number() as u8, levels.level.number() as u8]
}

/// What [`begin_with`] was given, and what follows that. `None` for a note of a later release, too.
pub fn split_levels(rest: &[u8]) -> Option<(Levels, &[u8])> {
    let &[LEVELS, floor, level, ref rest @ ..] = rest else { return None };
    let (floor, level) = (u32::from(floor), Level::nearest(level.into()));
    (floor <= Level::HIGHEST.number())
        .then(|| (Levels { floor: Level::nearest(floor), level }, rest))
}

/// The levels of a replica whose last saved note is `note`.
pub fn levels(note: &[u8]) -> Levels {
    split_levels(split(note).1).map_or(Levels::LOWEST, |(levels, _)| levels)
}
