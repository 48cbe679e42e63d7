//! A shard's unflushed log in memory: the same bytes as on disk, in chunks.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::Seq;
use crate::commit::number_ahead;
use crate::format::entry::{self, Entry, HEADER, LoggedOp};
use crate::prefetch::prefetch_room;
use crate::table::{Moment, Record};

/// A log grows by about an eighth at a time, within these sizes, so a small one wastes little.
const CHUNK_BYTES: RangeInclusive<usize> = 128..=32 << 10;

/// Up to this size the last chunk itself grows, since each new one costs a hundred bytes to keep.
const SMALL_CHUNK: usize = 2 << 10;

const CACHE_LINE: usize = 64;

/// Whole entries. None lies across two chunks.
#[derive(Clone, Default)]
pub(super) struct Log {
    /// The last chunk, which has room for more.
    open: Vec<u8>,
    last_seq: Seq,
    ahead: Ahead,
    /// Bytes that the sealed chunks take.
    sealed_bytes: usize,
    sealed: Vec<Bytes>,
    range_deletes: usize,
}

/// The puts whose keys were [ahead](super::ahead) of their `seq`.
#[derive(Clone, Copy, Default)]
struct Ahead {
    /// None of them has a higher number.
    number: Seq,
    /// None of them is later.
    seq: Seq,
}

impl Ahead {
    fn add(&mut self, other: Ahead) {
        *self = Ahead { number: self.number.max(other.number), seq: self.seq.max(other.seq) };
    }
}

/// Where an operation is. Later ones compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    chunk: u32,
    /// From the start of the chunk.
    entry: u32,
    /// From the start of the entry's operations.
    op: u32,
}

/// An operation, and where it is.
#[derive(Clone, Copy)]
pub(super) struct Logged<'a> {
    pub op: LoggedOp<'a>,
    pub moment: Moment,
    pub place: Place,
    /// Where to look for the next one.
    pub next: Place,
}

impl Log {
    /// The last entry's `seq`, or 0.
    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    /// No key that was [ahead](super::ahead) when it was put has a higher number.
    pub fn ahead(&self) -> Seq {
        self.ahead.number
    }

    pub fn memory(&self) -> usize {
        self.sealed_bytes + self.open.capacity() + self.sealed.capacity() * size_of::<Bytes>()
    }

    /// How many range deletes it has. A [`slice`](Self::slice) knows only after a recount.
    pub fn range_deletes(&self) -> usize {
        self.range_deletes
    }

    pub fn recounted(self) -> Log {
        let is_range = |logged: &Logged<'_>| matches!(logged.op, LoggedOp::DeleteRange { .. });
        Log { range_deletes: self.all_ops().filter(is_range).count(), ..self }
    }

    /// Prefetches where an append of `len` bytes will start.
    pub fn prefetch_end(&self, len: usize) {
        // The processor follows a longer copy by itself.
        prefetch_room(&self.open, len.min(8 * CACHE_LINE));
    }

    pub fn append(&mut self, mut entries: &[u8]) {
        for entry in entry::entries(entries) {
            let bytes = entries.split_off(..entry.size()).expect("the entry came from there");
            if bytes.len() > self.open.capacity() - self.open.len() {
                self.make_room(bytes.len());
            }
            self.open.extend_from_slice(bytes);
            self.last_seq = entry.seq;
            for op in entry.decoded() {
                self.range_deletes += usize::from(matches!(op, LoggedOp::DeleteRange { .. }));
                if let LoggedOp::Put { key, .. } = op
                    && let number @ 1.. = number_ahead(key, entry.seq)
                {
                    self.ahead.add(Ahead { number, seq: entry.seq });
                }
            }
            if self.open.len() >= *CHUNK_BYTES.end() {
                self.seal();
            }
        }
    }

    fn make_room(&mut self, len: usize) {
        let eighth = (self.sealed_bytes + self.open.len()) / 8;
        let usual = eighth.clamp(*CHUNK_BYTES.start(), *CHUNK_BYTES.end()).next_power_of_two();
        let room = usual.max(len);
        if self.open.len() + room > SMALL_CHUNK {
            self.seal();
        }
        self.open.reserve_exact(room);
    }

    fn seal(&mut self) {
        let mut chunk = std::mem::take(&mut self.open);
        if chunk.len() < chunk.capacity() - chunk.capacity() / 8 {
            chunk.shrink_to_fit();
        }
        if !chunk.is_empty() {
            self.sealed_bytes += chunk.capacity();
            self.sealed.push(chunk.into());
        }
    }

    /// The entries whose `seq` is in `seqs`. It shares all but the first and last chunk.
    pub fn slice(&self, seqs: RangeInclusive<Seq>) -> Log {
        let start = self.seek(seqs.start().saturating_sub(1));
        let end = self.seek(*seqs.end()).max(start);
        let mut log = Log::default();
        for at in start.chunk..=end.chunk {
            let chunk = self.chunk(at);
            let from = if at == start.chunk { start.entry as usize } else { 0 };
            let to = if at == end.chunk { end.entry as usize } else { chunk.len() };
            match self.sealed.get(at as usize) {
                Some(whole) if to - from == whole.len() => log.push(whole.clone()),
                _ => log.push(Bytes::copy_from_slice(&chunk[from..to])),
            }
        }
        let last = log.sealed.last().and_then(|chunk| entry::entries(chunk).last());
        let ahead = if self.ahead.seq < *seqs.start() { Ahead::default() } else { self.ahead };
        Log { last_seq: last.map_or(0, |entry| entry.seq), ahead, ..log }
    }

    fn push(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.sealed_bytes += chunk.len();
            self.sealed.push(chunk);
        }
    }

    /// Puts `earlier` before the first entry. Every [`Place`] changes.
    pub fn prepend(&mut self, mut earlier: Log) {
        earlier.seal();
        self.sealed.splice(..0, earlier.sealed);
        self.sealed_bytes += earlier.sealed_bytes;
        self.range_deletes += earlier.range_deletes;
        self.last_seq = self.last_seq.max(earlier.last_seq);
        self.ahead.add(earlier.ahead);
    }

    fn chunk(&self, at: u32) -> &[u8] {
        self.sealed.get(at as usize).map_or(&self.open, |chunk| chunk)
    }

    fn entry(&self, place: Place) -> Option<Entry<'_>> {
        entry::entries(&self.chunk(place.chunk)[place.entry as usize..]).next()
    }

    /// Where the entries above `seq` start.
    pub fn seek(&self, seq: Seq) -> Place {
        let starts_early =
            |chunk: &[u8]| entry::entries(chunk).next().is_some_and(|it| it.seq <= seq);
        let early = self.sealed.partition_point(|chunk| starts_early(chunk));
        let chunk = (early + usize::from(starts_early(&self.open))).saturating_sub(1) as u32;
        let passed = entry::entries(self.chunk(chunk)).take_while(|entry| entry.seq <= seq);
        Place { chunk, entry: passed.map(Entry::size).sum::<usize>() as u32, op: 0 }
    }

    /// The operations from `place` on.
    pub fn ops(&self, place: Place) -> impl Iterator<Item = Logged<'_>> {
        std::iter::successors(self.first_from(place), |last| self.first_from(last.next))
    }

    /// All its operations, for a log that is mostly not in the processor's cache.
    pub fn all_ops(&self) -> impl Iterator<Item = Logged<'_>> {
        (0..=self.sealed.len() as u32).flat_map(move |chunk| {
            let start = Place { chunk, entry: 0, op: 0 };
            self.touch(start, *CHUNK_BYTES.end());
            self.ops(start).take_while(move |logged| logged.place.chunk == chunk)
        })
    }

    fn first_from(&self, mut place: Place) -> Option<Logged<'_>> {
        loop {
            let Some(entry) = self.entry(place) else {
                self.sealed.get(place.chunk as usize)?;
                place = Place { chunk: place.chunk + 1, entry: 0, op: 0 };
                continue;
            };
            let mut rest = &entry.ops[place.op as usize..];
            let after_entry = Place { entry: place.entry + entry.size() as u32, op: 0, ..place };
            let Some(op) = LoggedOp::decode(&mut rest) else {
                place = after_entry;
                continue;
            };
            let next = match rest.len() {
                0 => after_entry,
                left => Place { op: (entry.ops.len() - left) as u32, ..place },
            };
            return Some(Logged {
                op,
                moment: Moment { seq: entry.seq, op: place.op },
                place,
                next,
            });
        }
    }

    /// The key of the put or delete at `place`.
    pub fn key(&self, place: Place) -> &[u8] {
        // Every operation is a tag, then a key.
        let start = (place.entry + place.op) as usize + HEADER + 1;
        entry::take_bytes(&mut &self.chunk(place.chunk)[start..]).expect("an operation is there")
    }

    /// The put or delete at `place`.
    pub fn record(&self, place: Place) -> (Moment, Record<'_>) {
        let Logged { op, moment, .. } = self.first_from(place).expect("an operation is there");
        let value = if let LoggedOp::Put { value, .. } = op { Some(value) } else { None };
        (moment, Record { seq: moment.seq, value })
    }

    /// Starts to bring `len` bytes from `place` into the processor's cache. Called for many places
    /// in a row, the misses overlap, where decoding one after another would wait for each.
    pub fn touch(&self, place: Place, len: usize) {
        let entry = &self.chunk(place.chunk)[place.entry as usize..];
        let bytes = &entry[place.op as usize..entry.len().min((place.op as usize) + HEADER + len)];
        let lines = bytes.iter().step_by(CACHE_LINE).chain(bytes.last());
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
    }

    /// `part` of the operation at `place`, if it is large enough to be worth keeping its chunk for.
    pub fn share(&self, place: Place, part: &[u8]) -> Option<Bytes> {
        let chunk = self.sealed.get(place.chunk as usize)?;
        (8 * part.len() > chunk.len()).then(|| chunk.slice_ref(part))
    }

    /// `part` of the operation at `place`, to keep.
    pub fn keep(&self, place: Place, part: &[u8]) -> Bytes {
        self.share(place, part).unwrap_or_else(|| Bytes::copy_from_slice(part))
    }
}
