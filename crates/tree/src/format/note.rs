//! The one thing that a store reads in replication's notes: the start of an epoch.
//!
//! ```text
//! note = [ 0x00 epoch:u64 ] rest
//! ```
//!
//! The epoch travels in the log, so exactly those copies have it that hold the entry.

use bytes::Bytes;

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
