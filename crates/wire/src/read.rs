//! Reads and their answers, to and from the wire.

use shardroot_types::{Answer, Item, Page, Read, Reads, Scan, Versioned};

use crate::pb::{self, answer, read};
use crate::{Malformed, parse_all, parse_head, repeated};

/// A page's size when the caller gives none: well within the 4 MiB that gRPC clients accept.
const DEFAULT_PAGE_BYTES: usize = 1 << 20;

impl From<Scan> for pb::Scan {
    fn from(Scan { shard, start, end, reverse, limit, max_bytes }: Scan) -> Self {
        let limit = (limit != usize::MAX).then_some(limit as u64);
        Self { shard, start, end, reverse, limit, max_bytes: max_bytes.max(1) as u64, cursor: None }
    }
}

impl From<pb::Scan> for Scan {
    fn from(pb::Scan { shard, start, end, reverse, limit, max_bytes, cursor }: pb::Scan) -> Self {
        let size = |size: u64| usize::try_from(size).unwrap_or(usize::MAX);
        let max_bytes = if max_bytes == 0 { DEFAULT_PAGE_BYTES } else { size(max_bytes) };
        let limit = limit.map_or(usize::MAX, size);
        let scan = Self { shard, start, end, reverse, limit, max_bytes };
        match cursor {
            Some(cursor) => scan.resume(cursor),
            None => scan,
        }
    }
}

impl From<Read> for pb::Read {
    fn from(read: Read) -> Self {
        let kind = match read {
            Read::Get { shard, key } => read::Kind::Get(pb::Get { shard, key }),
            Read::Scan(scan) => read::Kind::Scan(scan.into()),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Read> for Read {
    type Error = Malformed;

    fn try_from(read: pb::Read) -> Result<Self, Malformed> {
        Ok(match read.kind.ok_or(Malformed("a read needs a get or a scan"))? {
            read::Kind::Get(pb::Get { shard, key }) => Read::Get { shard, key },
            read::Kind::Scan(scan) => Read::Scan(scan.into()),
        })
    }
}

impl From<Item> for pb::Entry {
    fn from(Item { key, value, version }: Item) -> Self {
        Self { key, value, version }
    }
}

impl From<pb::Entry> for Item {
    fn from(pb::Entry { key, value, version }: pb::Entry) -> Self {
        Self { key, value, version }
    }
}

impl From<Answer> for pb::Answer {
    fn from(answer: Answer) -> Self {
        let kind = match answer {
            Answer::Value(None) => answer::Kind::Value(pb::Value::default()),
            Answer::Value(Some(Versioned { value, version })) => {
                answer::Kind::Value(pb::Value { value: Some(value), version })
            }
            Answer::Page(Page { entries, cursor }) => {
                answer::Kind::Page(pb::Page { entries: repeated(entries), cursor })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Answer> for Answer {
    type Error = Malformed;

    fn try_from(answer: pb::Answer) -> Result<Self, Malformed> {
        Ok(match answer.kind.ok_or(Malformed("an answer needs a value or a page"))? {
            answer::Kind::Value(pb::Value { value, version }) => {
                Answer::Value(value.map(|value| Versioned { value, version }))
            }
            answer::Kind::Page(pb::Page { entries, cursor }) => {
                Answer::Page(Page { entries: repeated(entries), cursor })
            }
        })
    }
}

impl From<Reads> for pb::ReadResponse {
    fn from(reads: Reads) -> Self {
        Self { head: Some(reads.head.into()), answers: repeated(reads.answers) }
    }
}

impl TryFrom<pb::ReadResponse> for Reads {
    type Error = Malformed;

    fn try_from(response: pb::ReadResponse) -> Result<Self, Malformed> {
        let head = parse_head(response.head.as_ref())?;
        Ok(Self { head, answers: parse_all(response.answers)? })
    }
}
