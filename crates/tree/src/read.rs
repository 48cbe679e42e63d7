//! Answers reads from trees.

use std::borrow::Cow;

use crate::tree::{Forest, Lookup, Reach, Tree};
use crate::{Answer, Bytes, Error, Head, Item, Read, Reads, Result, Scan, ShardId, limits};

/// The most that the answers of a read may hold if many like it are under way.
const LIGHT_BYTES: usize = 256 << 10;

/// What the scans among several reads may hold together. Past it, their pages are empty.
const SCAN_BYTES: usize = limits::READ_BYTES / 2;

/// The same scan, but ending with the entry that takes it past `room`.
fn within(scan: &Scan, room: usize, reach: Reach) -> Cow<'_, Scan> {
    let most = match room.checked_div(entry_bytes(reach)) {
        Some(fit) => fit + 1,
        None if room == 0 => 0,
        None => usize::MAX,
    };
    let (limit, max_bytes) = (scan.limit.min(most), scan.max_bytes.min(room));
    match (limit, max_bytes) == (scan.limit, scan.max_bytes) {
        true => Cow::Borrowed(scan),
        false => Cow::Owned(Scan { limit, max_bytes, ..scan.clone() }),
    }
}

fn bytes_of(answer: &Answer, reach: Reach) -> usize {
    match answer {
        Answer::Value(found) => found.as_ref().map_or(0, |found| found.value.len()),
        Answer::Page(page) => {
            let bytes = |item: &Item| item.key.len() + item.value.len() + entry_bytes(reach);
            page.entries.iter().map(bytes).sum::<usize>()
                + page.cursor.as_ref().map_or(0, Bytes::len)
        }
    }
}

fn is_light(reach: Reach) -> bool {
    matches!(reach, Reach::Cache | Reach::Ring | Reach::Light)
}

/// What a page's entry counts for, beyond its key and value.
fn entry_bytes(reach: Reach) -> usize {
    if is_light(reach) { size_of::<Item>() } else { 0 }
}

/// Answers valid `reads` at `head`, from the trees that `tree_of` gives.
pub fn answer<T: std::ops::Deref<Target = Tree>>(
    forest: &Forest,
    mut tree_of: impl FnMut(ShardId) -> Result<T>,
    reads: &[Read],
    head: Head,
    reach: Reach,
) -> Result<Lookup<Reads>> {
    let mut answers = Vec::with_capacity(reads.len());
    let mut room = match reach {
        _ if is_light(reach) => LIGHT_BYTES,
        // One scan alone may be as large as its caller asks.
        _ if reads.len() == 1 => usize::MAX,
        _ => limits::READ_BYTES,
    };
    let mut scan_room = if reads.len() == 1 { usize::MAX } else { SCAN_BYTES };
    for read in reads {
        let tree = tree_of(read.shard())?;
        let found = match read {
            Read::Get { key, .. } => tree.get(forest, key, head.seq, reach)?.map(Answer::Value),
            Read::Scan(scan) => {
                let scan = within(scan, room.min(scan_room), reach);
                tree.scan_latest(forest, &scan, head.seq, reach)?.map(Answer::Page)
            }
        };
        let answer = match found {
            Lookup::Found(answer) => answer,
            Lookup::NeedsDisk => return Ok(Lookup::NeedsDisk),
            Lookup::Gone => return Ok(Lookup::Gone),
        };
        let bytes = bytes_of(&answer, reach);
        if let Answer::Page(_) = answer {
            scan_room = scan_room.saturating_sub(bytes);
        }
        room = match room.checked_sub(bytes) {
            Some(room) => room,
            None if is_light(reach) => return Ok(Lookup::NeedsDisk),
            None => {
                let limit = limits::READ_BYTES;
                return Err(Error::Invalid(format!(
                    "the answers pass the limit of {limit} bytes; ask for less at once"
                )));
            }
        };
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
