//! What a caller asks to read, and what it gets back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commit::check_key;
use crate::{Error, Head, Result, Seq, ShardId};

/// One of several reads that are answered at one root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned {
    /// The value.
    pub value: Bytes,
    /// The `seq` that last wrote the key.
    pub version: Seq,
}

/// One entry of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// The `seq` that last wrote it.
    pub version: Seq,
}

/// The answer to a [`Scan`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Entries in the scan's direction.
    pub entries: Vec<Item>,
    /// Set when the range has more: the first key that was not returned. See [`Scan::resume`].
    pub cursor: Option<Bytes>,
}

/// The answer to a [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// For [`Read::Get`].
    Value(Option<Versioned>),
    /// For [`Read::Scan`].
    Page(Page),
}

/// Answers that all hold at one root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
        let end = prefix_end(start.to_vec());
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

    /// What is left of its range and its limits after its first `page`, if anything is.
    pub fn after(self, page: &Page) -> Option<Self> {
        let bytes = page.entries.iter().map(|item| item.key.len() + item.value.len()).sum();
        let limit = self.limit.checked_sub(page.entries.len()).filter(|left| *left > 0)?;
        let max_bytes = self.max_bytes.checked_sub(bytes)?;
        Some(Self { limit, max_bytes, ..self }.resume(page.cursor.clone()?))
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

/// The lowest key above all that begin with `prefix`, if there is one.
pub fn prefix_end(mut prefix: Vec<u8>) -> Option<Bytes> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    prefix.truncate(last + 1);
    prefix[last] += 1;
    Some(prefix.into())
}
