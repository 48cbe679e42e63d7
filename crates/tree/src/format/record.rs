//! A commit record: one batch, and where this store put its parts. It alone decides what exists.
//!
//! ```text
//! record = header  postcard(version, note, summary, elapsed, parts)  carried copies  zeros to 4 KiB
//! header = checksum:u32 body_checksum:u32 body_length:u32 previous:u32
//!          index:u64 term:u64 seq:u64 vouched:u64
//! ```
//!
//! Those bytes lie in [stamped sectors](super::sectors) if the top bit of `body_length` is set.
//!
//! No block holds two records, so a torn append cannot harm a synced one. The header's checksum
//! also covers the store's secret salt and the record's place, so neither a value that imitates a
//! record nor a record left in a reused file can pass for one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::batch::Summary;
use super::sectors::{self, PAYLOAD, SECTOR};
use super::{Extent, Name, UNNAMED, VERSION, Versioned, checksum};
use crate::{Head, Root, Seq, ShardId};

/// Records start at multiples of this.
pub const ALIGN: u64 = 4096;

/// The bit of a stored `body_length` that says [`Header::is_stamped`].
const STAMPED: u32 = 1 << 31;

/// A place in the commit log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The segment's number.
    pub segment: u64,
    /// The offset in it.
    pub offset: u64,
}

/// Where the commit log stands after some record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The record's index: 0 in a new store, and one more for each record.
    pub index: u64,
    /// The term that it was made in; 0 in a store that was never replicated.
    pub term: u64,
    /// Its root.
    pub head: Head,
    /// Its wall time.
    pub time: u64,
    /// Its body's checksum, which the next record repeats.
    pub checksum: u32,
    /// Where it ends. The next record starts here, or at the start of the next segment.
    pub end: Place,
}

/// The fixed-size start of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The checksum of the body.
    pub body_checksum: u32,
    /// The body's length, without padding.
    pub body_length: u32,
    /// The record lies in stamped sectors, as all do from format 3 on.
    pub is_stamped: bool,
    /// The body checksum of the record before.
    pub previous: u32,
    /// See [`Position::index`].
    pub index: u64,
    /// See [`Position::term`].
    pub term: u64,
    /// The batch's last `seq`.
    pub seq: Seq,
    /// Records up to this index were synced and saved before this one was written. If one of them
    /// cannot be read, it is damaged and not torn.
    pub vouched: u64,
}

/// Where a batch's part lies in its shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// The shard.
    pub shard: ShardId,
    /// The shard's root after the part.
    pub root: Root,
    /// The `first_seq` in the log file's name.
    pub log: Seq,
    /// The part's offset in that file.
    pub offset: u64,
    /// The part's length.
    pub len: u32,
    /// The record has a copy of the part. If not, the part was synced before the record.
    pub carried: bool,
}

/// A record, without its carried copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its header.
    pub header: Header,
    /// Its segment and bytes, padding included.
    pub extent: Extent,
    /// What replication asked to have kept with it.
    pub note: Option<Bytes>,
    /// Its batch.
    pub summary: Summary,
    /// The dirty shards, in order.
    pub parts: Vec<Placed>,
    /// If an earlier format wrote it: its body up to the copies. Recovery writes a record again in
    /// its place, under the checksum that it had.
    pub legacy: Option<Box<[u8]>>,
}

impl Header {
    /// Bytes in a header.
    pub const SIZE: usize = 48;

    /// Bytes in the whole record, padding included.
    pub fn record_size(&self) -> u64 {
        let per_sector = if self.is_stamped { PAYLOAD } else { SECTOR };
        let sectors = (Self::SIZE + self.body_length as usize).div_ceil(per_sector);
        ((sectors * SECTOR) as u64).next_multiple_of(ALIGN)
    }

    /// Where the body lies in its `record`, for [`sectors::read`].
    pub fn body_in(&self, record: Extent) -> Extent {
        let start =
            if self.is_stamped { sectors::without_stamps(record.offset) } else { record.offset };
        Extent { offset: start + Self::SIZE as u64, len: self.body_length.into(), ..record }
    }

    /// Turns `bytes`, which are room for the header and then the body, into the record at `place`.
    pub fn frame(&self, salt: u64, place: Place, bytes: &mut Vec<u8>) {
        bytes[..Self::SIZE].copy_from_slice(&self.encode(salt, place));
        let len = self.record_size() as usize;
        if self.is_stamped { sectors::stamp(bytes, len, place) } else { bytes.resize(len, 0) }
    }

    /// The header's bytes at `place`.
    pub fn encode(&self, salt: u64, place: Place) -> [u8; Self::SIZE] {
        let length = self.body_length | if self.is_stamped { STAMPED } else { 0 };
        let small = [0, self.body_checksum, length, self.previous].map(u32::to_le_bytes);
        let large = [self.index, self.term, self.seq, self.vouched].map(u64::to_le_bytes);
        let mut bytes = [0; Self::SIZE];
        bytes[..16].copy_from_slice(small.as_flattened());
        bytes[16..].copy_from_slice(large.as_flattened());
        let context = [salt, place.segment, place.offset].map(u64::to_le_bytes);
        let sum = checksum(&[context.as_flattened(), &bytes[4..]].concat());
        bytes[..4].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    /// Whether `bytes` are what is left of the header that follows `last`: they have its index, or
    /// repeat the checksum before it.
    pub fn may_follow(bytes: &[u8; Self::SIZE], last: &Position) -> bool {
        let previous = u32::from_le_bytes(bytes.as_chunks().0[3]);
        let index = u64::from_le_bytes(bytes.as_chunks().0[2]);
        index == last.index + 1 || (previous == last.checksum && previous != 0)
    }

    /// The header at the start of `bytes`, if this store wrote one at `place`.
    pub fn decode(bytes: &[u8], salt: u64, place: Place) -> Option<Header> {
        let bytes: &[u8; Self::SIZE] = bytes.first_chunk()?;
        let small = |at: usize| u32::from_le_bytes(bytes.as_chunks().0[at]);
        let large = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
        let header = Header {
            body_checksum: small(1),
            body_length: small(2) & !STAMPED,
            is_stamped: small(2) & STAMPED != 0,
            previous: small(3),
            index: large(2),
            term: large(3),
            seq: large(4),
            vouched: large(5),
        };
        (header.index > 0 && header.encode(salt, place) == *bytes).then_some(header)
    }
}

impl Placed {
    /// The part's bytes in the shard's log.
    pub fn extent(&self) -> Extent {
        let file = Name::Log { shard: self.shard, first_seq: self.log };
        Extent { file, offset: self.offset, len: self.len.into() }
    }

    /// The log file's length after the part.
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }
}

impl Record {
    /// Reads a record's body. Gives the record and its carried copies, end to end.
    pub fn decode(
        header: Header,
        extent: Extent,
        body: &Bytes,
        shards: u32,
    ) -> Option<(Record, Bytes)> {
        if checksum(body) != header.body_checksum {
            return None;
        }
        let (version, rest) = match body.first()? {
            // The tag of the optional note, with which earlier formats began.
            0 | 1 => (UNNAMED, &body[..]),
            _ => postcard::take_from_bytes(body).ok()?,
        };
        let (note, rest) = postcard::take_from_bytes(rest).ok()?;
        let (summary, rest) = Summary::take(version, rest)?;
        let (parts, copies) = Vec::take_as(version, rest)?;
        let legacy = (version != VERSION).then(|| body[..body.len() - copies.len()].into());
        let record = Record { header, extent, note, summary, parts, legacy };
        let sound = record.carried_bytes() == copies.len() as u64
            && record.summary.head.seq == header.seq
            && record.parts.iter().all(|part| part.shard < shards);
        sound.then(|| (record, body.slice_ref(copies)))
    }

    /// Appends the body to `out`. `entries` gives each part's bytes, in the order of `parts`.
    pub fn encode_body<'a>(
        note: &Option<Bytes>,
        summary: &Summary,
        parts: &[Placed],
        entries: impl Iterator<Item = &'a [u8]>,
        out: &mut Vec<u8>,
    ) {
        super::serialize(&(VERSION, note, summary, summary.elapsed, parts), out);
        for (_, entries) in parts.iter().zip(entries).filter(|(part, _)| part.carried) {
            out.extend_from_slice(entries);
        }
    }

    /// Its part of `shard`, if it has one.
    pub fn part(&self, shard: ShardId) -> Option<&Placed> {
        self.parts.binary_search_by_key(&shard, |part| part.shard).ok().map(|at| &self.parts[at])
    }

    /// The whole record, as it was when [`decode`](Self::decode) gave it and `copies`.
    pub fn encode(&self, salt: u64, copies: &[u8]) -> Vec<u8> {
        let mut out = vec![0; Header::SIZE];
        match &self.legacy {
            Some(body) => out.extend_from_slice(body),
            None => Self::encode_body(
                &self.note,
                &self.summary,
                &self.parts,
                std::iter::empty(),
                &mut out,
            ),
        }
        out.extend_from_slice(copies);
        self.header.frame(salt, self.start(), &mut out);
        out
    }

    /// The epoch that its note starts or repeats, or 0.
    pub fn epoch(&self) -> u64 {
        self.note.as_ref().map_or(0, |note| super::note::split(note).0)
    }

    /// Where the record starts.
    pub fn start(&self) -> Place {
        Place { segment: self.extent.file.segment_number(), offset: self.extent.offset }
    }

    /// Where the log stands after this record.
    pub fn position(&self) -> Position {
        Position {
            index: self.header.index,
            term: self.header.term,
            head: self.summary.head,
            time: self.summary.time,
            checksum: self.header.body_checksum,
            end: Place { offset: self.extent.offset + self.extent.len, ..self.start() },
        }
    }

    /// Each part, and where to read it until a checkpoint covers this record: its copy if it has
    /// one, and otherwise the shard's log. Read those with [`sectors::read`].
    pub fn sources(&self) -> impl Iterator<Item = (&Placed, Extent)> {
        let body = self.header.body_in(self.extent);
        let mut offset = body.offset + body.len - self.carried_bytes();
        self.parts.iter().map(move |part| {
            if !part.carried {
                return (part, part.extent());
            }
            let copy = Extent { file: self.extent.file, offset, len: part.len.into() };
            offset += copy.len;
            (part, copy)
        })
    }

    /// Bytes of carried copies.
    pub fn carried_bytes(&self) -> u64 {
        self.parts.iter().filter(|part| part.carried).map(|part| u64::from(part.len)).sum()
    }
}
