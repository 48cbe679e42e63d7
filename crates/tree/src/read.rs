//! Answers reads from trees.

use std::borrow::Cow;

use crate::tree::{Forest, Lookup, Reach, Tree};
use crate::{Answer, Bytes, Error, Head, Item, Page, Read, Reads, Result, Scan, ShardId, limits};

/// The most that the answers of a read may hold if many like it are under way.
const LIGHT_BYTES: usize = 256 << 10;

/// What the scans among several reads may hold together. Past it, their pages are empty.
const SCAN_BYTES: usize = limits::READ_BYTES / 2;

/// What a page's entry takes in memory, beyond its key and value.
const ENTRY_BYTES: usize = size_of::<Item>();

/// The same scan, but ending with the entry that takes it past `room` bytes of keys and values, or past
/// `memory`.
fn within(scan: &Scan, room: usize, memory: usize) -> Cow<'_, Scan> {
    let most = if room == 0 { 0 } else { memory / ENTRY_BYTES + 1 };
    let (limit, max_bytes) = (scan.limit.min(most), scan.max_bytes.min(room).min(memory));
    match (limit, max_bytes) == (scan.limit, scan.max_bytes) {
        true => Cow::Borrowed(scan),
        false => Cow::Owned(Scan { limit, max_bytes, ..scan.clone() }),
    }
}

/// Its bytes of keys and values, and its entries.
fn size_of_answer(answer: &Answer) -> (usize, usize) {
    match answer {
        Answer::Value(found) => (found.as_ref().map_or(0, |found| found.value.len()), 0),
        Answer::Page(Page { entries, cursor }) => {
            let bytes = entries.iter().map(|it| it.key.len() + it.value.len()).sum::<usize>();
            (bytes + cursor.as_ref().map_or(0, Bytes::len), entries.len())
        }
    }
}

fn is_light(reach: Reach) -> bool {
    matches!(reach, Reach::Cache | Reach::Ring | Reach::Light)
}

/// Answers valid `reads` at `head`, from the trees that `tree_of` gives.
///
/// It gives up as [`Lookup::NeedsDisk`] rather than hold more than `memory` bytes and one value.
pub fn answer<T: std::ops::Deref<Target = Tree>>(
    forest: &Forest,
    mut tree_of: impl FnMut(ShardId) -> Result<T>,
    reads: &[Read],
    head: Head,
    (reach, memory): (Reach, usize),
) -> Result<Lookup<Reads>> {
    let mut answers = Vec::with_capacity(reads.len());
    let mut memory = if is_light(reach) { memory.min(LIGHT_BYTES) } else { memory };
    // One scan alone may be as large as its caller asks.
    let (mut room, mut scan_room) = match reads.len() {
        1 => (usize::MAX, usize::MAX),
        _ => (limits::READ_BYTES, SCAN_BYTES),
    };
    for read in reads {
        let tree = tree_of(read.shard())?;
        let found = match read {
            Read::Get { key, .. } => tree.get(forest, key, head.seq, reach)?.map(Answer::Value),
            Read::Scan(scan) => {
                let scan = within(scan, room.min(scan_room), memory);
                tree.scan_latest(forest, &scan, head.seq, reach)?.map(Answer::Page)
            }
        };
        let answer = match found {
            Lookup::Found(answer) => answer,
            Lookup::NeedsDisk => return Ok(Lookup::NeedsDisk),
            Lookup::Gone => return Ok(Lookup::Gone),
        };
        let (bytes, entries) = size_of_answer(&answer);
        if let Answer::Page(_) = answer {
            scan_room = scan_room.saturating_sub(bytes);
        }
        // A page with a cursor may have ended only for want of memory.
        let is_whole = || {
            answers.len() + 1 == reads.len()
                && !matches!(answer, Answer::Page(Page { cursor: Some(_), .. }))
        };
        match memory.checked_sub(bytes + entries * ENTRY_BYTES) {
            Some(left) => memory = left,
            None if !is_light(reach) && is_whole() => {}
            None => return Ok(Lookup::NeedsDisk),
        }
        room = room.checked_sub(bytes).ok_or_else(|| {
            let limit = limits::READ_BYTES;
            Error::Invalid(format!(
                "the answers pass the limit of {limit} bytes; ask for less at once"
            ))
        })?;
        answers.push(answer);
    }
    Ok(Lookup::Found(Reads { head, answers }))
}

impl<T> Lookup<T> {
    /// Goes on with what was found, if anything was.
    pub fn and_then<U>(self, next: impl FnOnce(T) -> Result<Lookup<U>>) -> Result<Lookup<U>> {
        match self {
            Lookup::Found(found) => next(found),
            Lookup::NeedsDisk => Ok(Lookup::NeedsDisk),
            Lookup::Gone => Ok(Lookup::Gone),
        }
    }

    /// The same with another answer.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Lookup::Found(found) => Lookup::Found(change(found)),
            Lookup::NeedsDisk => Lookup::NeedsDisk,
            Lookup::Gone => Lookup::Gone,
        }
    }
}
