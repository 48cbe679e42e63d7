//! What a caller asks to read, and what it gets back.

use std::borrow::Cow;

use bytes::Bytes;

use crate::commit::check_key;
use crate::table::Edge;
use crate::tree::{Forest, Lookup, Reach, Tree};
use crate::{Error, Head, Result, Seq, ShardId, limits};

/// The most that the answers of a [`Reach::Light`] read may hold.
const LIGHT_BYTES: usize = 256 << 10;

/// What the scans among several reads may hold together. Past it, their pages are empty.
const SCAN_BYTES: usize = limits::READ_BYTES / 2;

/// One of several reads that are answered at one root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// One key's value.
    Get {
        /// The key's shard.
        shard: ShardId,
        /// The key.
        key: Bytes,
    },
    /// A range of keys.
    Scan(Scan),
}

/// A range of one shard's keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Scan {
    /// The shard.
    pub shard: ShardId,
    /// The lowest key, inclusive.
    pub start: Bytes,
    /// The key above the range, or `None` for the shard's end.
    pub end: Option<Bytes>,
    /// Starts from the highest key.
    pub reverse: bool,
    /// The most entries to return.
    pub limit: usize,
    /// Ends the page after the entry that takes its keys and values past this size.
    pub max_bytes: usize,
}

/// A value, and the `seq` that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned {
    /// The value.
    pub value: Bytes,
    /// The `seq` that last wrote the key.
    pub version: Seq,
}

/// One entry of a scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// The `seq` that last wrote it.
    pub version: Seq,
}

/// The answer to a [`Scan`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Entries in the scan's direction.
    pub entries: Vec<Item>,
    /// Set when the range has more: the first key that was not returned. See [`Scan::resume`].
    pub cursor: Option<Bytes>,
}

/// The answer to a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// For [`Read::Get`].
    Value(Option<Versioned>),
    /// For [`Read::Scan`].
    Page(Page),
}

/// Answers that all hold at one root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reads {
    /// The root that they were read at.
    pub head: Head,
    /// One answer for each read, in order.
    pub answers: Vec<Answer>,
}

impl Scan {
    /// All of `shard`, forward, with no limit.
    pub fn all(shard: ShardId) -> Self {
        Self {
            shard,
            start: Bytes::new(),
            end: None,
            reverse: false,
            limit: usize::MAX,
            max_bytes: usize::MAX,
        }
    }

    /// The keys from `start` up to but not including `end`.
    pub fn range(shard: ShardId, start: impl Into<Bytes>, end: impl Into<Bytes>) -> Self {
        Self { start: start.into(), end: Some(end.into()), ..Self::all(shard) }
    }

    /// The keys that begin with `prefix`.
    pub fn prefix(shard: ShardId, prefix: impl Into<Bytes>) -> Self {
        let start: Bytes = prefix.into();
        let end = Edge::after_prefix(start.to_vec()).key().cloned();
        Self { start, end, ..Self::all(shard) }
    }

    /// Starts from the highest key.
    pub fn reverse(self) -> Self {
        Self { reverse: true, ..self }
    }

    /// Returns at most `limit` entries.
    pub fn limit(self, limit: usize) -> Self {
        Self { limit, ..self }
    }

    /// The rest of this scan, from a [`Page::cursor`] on. No cursor leads out of its range.
    pub fn resume(self, cursor: Bytes) -> Self {
        if self.reverse {
            let above = Bytes::from([&cursor[..], &[0]].concat());
            Self { end: self.end.into_iter().chain([above]).min(), ..self }
        } else {
            Self { start: cursor.max(self.start), ..self }
        }
    }
}

impl Read {
    /// The shard that this reads.
    pub fn shard(&self) -> ShardId {
        match self {
            Read::Get { shard, .. } | Read::Scan(Scan { shard, .. }) => *shard,
        }
    }

    /// The size of its keys.
    pub fn bytes(&self) -> usize {
        match self {
            Read::Get { key, .. } => key.len(),
            Read::Scan(scan) => scan.start.len() + scan.end.as_ref().map_or(0, Bytes::len),
        }
    }

    /// Checks the read against the key limit and a store of `shards` shards.
    pub fn validate(&self, shards: u32) -> Result<()> {
        let key_bytes = match self {
            Read::Get { key, .. } => key.len(),
            // The bound just above the longest key is one byte longer.
            Read::Scan(scan) => {
                scan.start.len().max(scan.end.as_ref().map_or(0, |end| end.len().saturating_sub(1)))
            }
        };
        check_key(self.shard(), key_bytes, shards).map_err(Error::Invalid)
    }
}

impl Scan {
    /// The same scan, but ending with the entry that takes it past `room`.
    fn within(&self, room: usize, reach: Reach) -> Cow<'_, Scan> {
        let most = match room.checked_div(entry_bytes(reach)) {
            Some(fit) => fit + 1,
            None if room == 0 => 0,
            None => usize::MAX,
        };
        let (limit, max_bytes) = (self.limit.min(most), self.max_bytes.min(room));
        match (limit, max_bytes) == (self.limit, self.max_bytes) {
            true => Cow::Borrowed(self),
            false => Cow::Owned(Scan { limit, max_bytes, ..self.clone() }),
        }
    }
}

impl Answer {
    fn bytes(&self, reach: Reach) -> usize {
        match self {
            Answer::Value(found) => found.as_ref().map_or(0, |found| found.value.len()),
            Answer::Page(page) => {
                let bytes = |item: &Item| item.key.len() + item.value.len() + entry_bytes(reach);
                page.entries.iter().map(bytes).sum::<usize>()
                    + page.cursor.as_ref().map_or(0, Bytes::len)
            }
        }
    }
}

/// What a page's entry counts for, beyond its key and value.
fn entry_bytes(reach: Reach) -> usize {
    if reach == Reach::Light { size_of::<Item>() } else { 0 }
}

/// Answers valid `reads` at `head`, from the trees that `tree_of` gives.
pub(crate) fn answer<T: std::ops::Deref<Target = Tree>>(
    forest: &Forest,
    mut tree_of: impl FnMut(ShardId) -> Result<T>,
    reads: &[Read],
    head: Head,
    reach: Reach,
) -> Result<Lookup<Reads>> {
    let mut answers = Vec::with_capacity(reads.len());
    let mut room = match reach {
        Reach::Light => LIGHT_BYTES,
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
                let scan = scan.within(room.min(scan_room), reach);
                tree.scan(forest, &scan, head.seq, reach)?.map(Answer::Page)
            }
        };
        let answer = match found {
            Lookup::Found(answer) => answer,
            Lookup::NeedsDisk => return Ok(Lookup::NeedsDisk),
            Lookup::Gone => return Ok(Lookup::Gone),
        };
        let bytes = answer.bytes(reach);
        if let Answer::Page(_) = answer {
            scan_room = scan_room.saturating_sub(bytes);
        }
        room = match room.checked_sub(bytes) {
            Some(room) => room,
            None if reach == Reach::Light => return Ok(Lookup::NeedsDisk),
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
    fn map<U>(self, change: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Lookup::Found(found) => Lookup::Found(change(found)),
            Lookup::NeedsDisk => Lookup::NeedsDisk,
            Lookup::Gone => Lookup::Gone,
        }
    }
}
