//! What a scan found, kept in the cache as if it were a small table.
//!
//! The latest messages of a conversation lie in several runs, a few in a block of each. An excerpt
//! has them side by side, and stands in for all the runs that were there when it was made.

use std::sync::Arc;

use bytes::Bytes;

use super::{Direction, Record};
use crate::prefetch::prefetch;
use crate::{Item, Seq};

/// The most bytes of keys and values that are worth keeping so.
const LARGEST: usize = 32 << 10;

/// Every key that was live as of `seq`, from where a scan starts up to some key, in its direction.
pub struct Excerpt {
    /// The commit as of which it is complete.
    pub seq: Seq,
    /// Whether it goes on to the end of the scan's range.
    is_whole: bool,
    /// Each key, and then its value.
    bytes: Bytes,
    entries: Box<[Entry]>,
}

/// Where an entry's key starts, and where that and its value end.
#[derive(Clone, Copy)]
struct Entry {
    bounds: [u16; 3],
    version: Seq,
}

/// A position in an excerpt.
pub struct ExcerptCursor<'a> {
    excerpt: &'a Excerpt,
    /// The way that its scan ran.
    pub direction: Direction,
    rest: &'a [Entry],
}

impl Excerpt {
    /// The excerpt of a scan that found `items` and stopped at `next`, unless they are too large.
    pub fn of(items: &[Item], next: Option<&Item>, seq: Seq) -> Option<Arc<Self>> {
        let items = items.iter().chain(next);
        let len = items.clone().map(|item| item.key.len() + item.value.len()).sum();
        (len <= LARGEST).then(|| {
            let mut bytes = Vec::with_capacity(len);
            let mut put = |part: &[u8]| {
                bytes.extend_from_slice(part);
                bytes.len() as u16
            };
            let entries = items.map(|Item { key, value, version }| Entry {
                bounds: [put(&[]), put(key), put(value)],
                version: *version,
            });
            let entries = entries.collect();
            Arc::new(Self { seq, is_whole: next.is_none(), bytes: bytes.into(), entries })
        })
    }

    pub(super) fn memory(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + size_of_val(&*self.entries)
    }

    /// Starts to bring all of it into the processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.entries);
        prefetch(&self.bytes[..]);
    }

    /// Whether it has all that older runs could add to a scan which stopped at `next`.
    pub fn covers(&self, next: Option<&[u8]>, direction: Direction) -> bool {
        let last = self.entries.last().map(|entry| self.key(entry));
        self.is_whole || next.zip(last).is_some_and(|(at, last)| direction.order(at, last).is_le())
    }

    /// A cursor at its first key. `direction` must be that of its scan.
    pub fn cursor(&self, direction: Direction) -> ExcerptCursor<'_> {
        ExcerptCursor { excerpt: self, direction, rest: &self.entries }
    }

    fn key(&self, &Entry { bounds: [start, end, _], .. }: &Entry) -> &[u8] {
        &self.bytes[start.into()..end.into()]
    }
}

impl ExcerptCursor<'_> {
    /// The current key, or `None` once it has ended.
    pub fn key(&self) -> Option<&[u8]> {
        self.rest.first().map(|entry| self.excerpt.key(entry))
    }

    /// The current key's version and value.
    pub fn record(&self) -> Record<'_> {
        let Entry { bounds: [_, start, end], version } = self.rest[0];
        Record { seq: version, value: Some(&self.owner()[start.into()..end.into()]) }
    }

    /// The bytes that the current value lies in.
    pub fn owner(&self) -> &Bytes {
        &self.excerpt.bytes
    }

    /// Moves to the next key.
    pub fn advance(&mut self) {
        self.rest = &self.rest[1..];
    }
}
