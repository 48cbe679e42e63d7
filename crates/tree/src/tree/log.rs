//! A shard's unflushed log in memory: the same bytes as on disk, in chunks.

use std::ops::RangeInclusive;

use bytes::Bytes;

use super::numbers;
use crate::Seq;
use crate::commit::limits::COMMIT_BYTES;
use crate::format::entry::{self, Entry, HEADER, LoggedOp};
use crate::prefetch::{CACHE_LINE, prefetch, prefetch_room};
use crate::table::{Moment, Record};

/// A log grows by about an eighth at a time, within these sizes, so a small one wastes little.
const CHUNK_BYTES: RangeInclusive<usize> = 128..=LARGEST_CHUNK;
/// Only an entry that is larger by itself has a larger one.
pub(super) const LARGEST_CHUNK: usize = 32 << 10;

/// Up to this size the last chunk itself grows, since each new one costs a hundred bytes to keep.
const SMALL_CHUNK: usize = 2 << 10;

/// A flush may make a range delete of each expiry. So many, as rules leave in every log, take too little
/// to bring that flush forward.
const FEW_EXPIRIES: usize = 64;

/// Whole entries. None lies across two chunks.
#[derive(Clone, Default)]
pub(super) struct Log {
    /// The last chunk, which has room for more.
    open: Vec<u8>,
    last_seq: Seq,
    numbers: numbers::Bound,
    /// Whether a put may have a version below its commit's.
    has_earlier_versions: bool,
    /// Bytes that the sealed chunks take.
    sealed_bytes: usize,
    sealed: Vec<Bytes>,
    /// The `seq` of each range delete.
    range_deletes: Vec<Seq>,
    /// And of each expiry.
    expiries: Vec<Seq>,
}

/// Where an operation is: its chunk, its entry's offset in that, and its own among the entry's
/// operations. Later ones compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64);

impl Place {
    /// An entry starts within the largest usual chunk. It is not much larger than twice a commit.
    const ENTRY_BITS: u32 = CHUNK_BYTES.end().ilog2();
    const OP_BITS: u32 = COMMIT_BYTES.ilog2() + 2;
    pub const SHORT_BITS: u32 = 40;
    const SHORT_OP_BITS: u32 = 13;

    /// The start of the entry at `offset`, or of the next chunk if no entry can start there.
    fn new(chunk: usize, offset: usize) -> Self {
        let offset = offset.min(1 << Self::ENTRY_BITS);
        Self((((chunk << Self::ENTRY_BITS) + offset) as u64) << Self::OP_BITS)
    }

    /// The same in [`SHORT_BITS`](Self::SHORT_BITS), unless its log or its entry is very large.
    pub fn short(self) -> Option<u64> {
        let short = self.0 >> Self::OP_BITS << Self::SHORT_OP_BITS | self.op() as u64;
        (self.op() >> Self::SHORT_OP_BITS == 0 && short >> Self::SHORT_BITS == 0).then_some(short)
    }

    pub fn from_short(short: u64) -> Self {
        Self(short >> Self::SHORT_OP_BITS << Self::OP_BITS | (short % (1 << Self::SHORT_OP_BITS)))
    }

    fn with_op(self, op: usize) -> Self {
        assert!(op < 1 << Self::OP_BITS, "an entry is larger than any commit makes it");
        Self(self.0 >> Self::OP_BITS << Self::OP_BITS | op as u64)
    }

    fn chunk(self) -> usize {
        (self.0 >> (Self::ENTRY_BITS + Self::OP_BITS)) as usize
    }

    fn entry(self) -> usize {
        (self.0 >> Self::OP_BITS) as usize % (1 << Self::ENTRY_BITS)
    }

    fn op(self) -> usize {
        self.0 as usize % (1 << Self::OP_BITS)
    }
}

impl From<u64> for Place {
    fn from(bits: u64) -> Self {
        Self(bits)
    }
}

impl From<Place> for u64 {
    fn from(place: Place) -> Self {
        place.0
    }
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

struct Ops<'a> {
    log: &'a Log,
    next: Place,
    /// The entry of `next`, if the last operation was in it too.
    entry: Option<Entry<'a>>,
}

impl<'a> Iterator for Ops<'a> {
    type Item = Logged<'a>;

    /// Inlined, a caller gets in registers what it would otherwise wait to read back from memory.
    #[inline(always)]
    fn next(&mut self) -> Option<Logged<'a>> {
        loop {
            let place = self.next;
            let Some(entry) = self.entry.take().or_else(|| self.log.entry(place)) else {
                self.log.sealed.get(place.chunk())?;
                self.next = Place::new(place.chunk() + 1, 0);
                continue;
            };
            let mut rest = &entry.ops[place.op()..];
            self.next = Place::new(place.chunk(), place.entry() + entry.size());
            let Some(op) = LoggedOp::decode(&mut rest) else { continue };
            if !rest.is_empty() {
                (self.next, self.entry) =
                    (place.with_op(entry.ops.len() - rest.len()), Some(entry));
            }
            let moment = Moment { seq: entry.seq, op: place.op() as u32 };
            return Some(Logged { op, moment, place, next: self.next });
        }
    }
}

impl Log {
    /// The last entry's `seq`, or 0.
    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    pub fn numbers(&self) -> numbers::Bound {
        self.numbers
    }

    /// None of its puts has a version below this.
    pub fn lowest_version(&self) -> Seq {
        let first = || entry::entries(self.chunk(0)).next().map_or(Seq::MAX, |entry| entry.seq);
        if self.has_earlier_versions { 0 } else { first() }
    }

    pub fn memory(&self) -> usize {
        self.sealed_bytes + self.open.capacity() + self.sealed.capacity() * size_of::<Bytes>()
    }

    /// No entry is larger.
    pub fn largest_chunk(&self) -> usize {
        self.sealed.iter().map(Bytes::len).fold(self.open.len(), usize::max)
    }

    /// About how many a flush of it holds.
    pub fn range_deletes(&self) -> usize {
        self.range_deletes.len() + self.expiries.len().saturating_sub(FEW_EXPIRIES)
    }

    /// Prefetches where an append of `len` bytes will start.
    pub fn prefetch_end(&self, len: usize) {
        // The processor follows a longer copy by itself.
        prefetch_room(&self.open, len.min(8 * CACHE_LINE));
    }

    /// Gives the number of operations in `entries`.
    pub fn append(&mut self, mut entries: &[u8], is_pooled: bool) -> usize {
        let mut ops = 0;
        for entry in entry::entries(entries) {
            let bytes = entries.split_off(..entry.size()).expect("the entry came from there");
            if bytes.len() > self.open.capacity() - self.open.len() {
                self.make_room(bytes.len());
            }
            self.open.extend_from_slice(bytes);
            ops += self.note(entry, is_pooled);
            if self.open.len() >= *CHUNK_BYTES.end() {
                self.seal();
            }
        }
        ops
    }

    /// Appends whole entries without a copy. They are one, or take [`LARGEST_CHUNK`] at most.
    pub fn adopt(&mut self, chunk: Vec<u8>, is_pooled: bool) {
        self.seal();
        entry::entries(&chunk).for_each(|entry| _ = self.note(entry, is_pooled));
        self.open = chunk;
        self.seal();
    }

    /// Takes in what it keeps of each entry beside the bytes, and gives the number of operations.
    #[inline]
    fn note(&mut self, entry: Entry<'_>, is_pooled: bool) -> usize {
        self.last_seq = entry.seq;
        let note = |&op: &LoggedOp<'_>| {
            match op {
                LoggedOp::DeleteRange { .. } => self.range_deletes.push(entry.seq),
                LoggedOp::Expire { .. } => self.expiries.push(entry.seq),
                LoggedOp::Put { version: Some(_), .. } => self.has_earlier_versions = true,
                _ => {}
            }
            self.numbers.take(op, entry.seq, is_pooled);
        };
        entry.decoded().inspect(note).count()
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
        for at in start.chunk()..=end.chunk() {
            let chunk = self.chunk(at);
            let from = if at == start.chunk() { start.entry() } else { 0 };
            let to = if at == end.chunk() { end.entry() } else { chunk.len() };
            match self.sealed.get(at) {
                Some(whole) if to - from == whole.len() => log.push(whole.clone()),
                _ => log.push(Bytes::copy_from_slice(&chunk[from..to])),
            }
        }
        let last = log.sealed.last().and_then(|chunk| entry::entries(chunk).last());
        let [range_deletes, expiries] = [&self.range_deletes, &self.expiries]
            .map(|all| all.iter().copied().filter(|it| seqs.contains(it)).collect());
        let numbers =
            Some(self.numbers).filter(|it| it.last_seq >= *seqs.start()).unwrap_or_default();
        let (last_seq, has_earlier_versions) =
            (last.map_or(0, |entry| entry.seq), self.has_earlier_versions);
        Log { last_seq, numbers, has_earlier_versions, range_deletes, expiries, ..log }
    }

    fn push(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.sealed_bytes += chunk.len();
            self.sealed.push(chunk);
        }
    }

    /// Puts `later` after the last entry. None of this log's places changes.
    pub fn extend(&mut self, later: Log) {
        self.seal();
        self.sealed.extend(later.sealed);
        self.open = later.open;
        self.sealed_bytes += later.sealed_bytes;
        self.range_deletes.extend(later.range_deletes);
        self.expiries.extend(later.expiries);
        self.last_seq = self.last_seq.max(later.last_seq);
        self.numbers.extend(later.numbers);
        self.has_earlier_versions |= later.has_earlier_versions;
    }

    fn chunk(&self, at: usize) -> &[u8] {
        self.sealed.get(at).map_or(&self.open, |chunk| chunk)
    }

    /// Its chunk with that number. The last may be empty, and may grow.
    pub fn nth_chunk(&self, at: usize) -> Option<&[u8]> {
        (at <= self.sealed.len()).then(|| self.chunk(at))
    }

    #[inline]
    fn entry(&self, place: Place) -> Option<Entry<'_>> {
        entry::entries(&self.chunk(place.chunk())[place.entry()..]).next()
    }

    /// Where the entries above `seq` start.
    pub fn seek(&self, seq: Seq) -> Place {
        let starts_early =
            |chunk: &[u8]| entry::entries(chunk).next().is_some_and(|it| it.seq <= seq);
        let early = self.sealed.partition_point(|chunk| starts_early(chunk));
        let chunk = (early + usize::from(starts_early(&self.open))).saturating_sub(1);
        let passed = entry::entries(self.chunk(chunk)).take_while(|entry| entry.seq <= seq);
        Place::new(chunk, passed.map(Entry::size).sum())
    }

    /// The operations from `place` on.
    pub fn ops(&self, place: Place) -> impl Iterator<Item = Logged<'_>> {
        Ops { log: self, next: place, entry: None }
    }

    /// All its operations, for a log that is mostly not in the processor's cache.
    pub fn all_ops(&self) -> impl Iterator<Item = Logged<'_>> {
        (0..=self.sealed.len()).flat_map(move |chunk| {
            let start = Place::new(chunk, 0);
            self.touch(start, *CHUNK_BYTES.end());
            self.ops(start).take_while(move |logged| logged.place.chunk() == chunk)
        })
    }

    /// The key of the put or delete at `place`.
    pub fn key(&self, place: Place) -> &[u8] {
        // Every operation is a tag, then a key.
        let start = place.entry() + place.op() + HEADER + 1;
        entry::take_bytes(&mut &self.chunk(place.chunk())[start..]).expect("an operation is there")
    }

    pub fn seq(&self, place: Place) -> Seq {
        self.entry(place).expect("an entry is there").seq
    }

    /// The put or delete at `place`, and the moment by which deletes judge it.
    pub fn record(&self, place: Place) -> (Moment, Record<'_>) {
        let Logged { op, moment, .. } = self.ops(place).next().expect("an operation is there");
        let (moment, value) = match op {
            LoggedOp::Put { value, version, .. } => {
                (version.map_or(moment, Moment::of), Some(value))
            }
            _ => (moment, None),
        };
        (moment, Record { seq: moment.seq, value })
    }

    /// Prefetches what leads to the chunk of `place`.
    pub fn prefetch_chunk(&self, place: Place) {
        self.sealed.get(place.chunk()).inspect(|&chunk| prefetch(chunk));
    }

    /// Prefetches the key at `place`, if it is of a usual length.
    pub fn prefetch_key(&self, place: Place) {
        self.prefetch_from(place, HEADER, CACHE_LINE / 2);
    }

    /// The same, with the `seq` of an entry that the operation begins.
    pub fn prefetch_head(&self, place: Place) {
        self.prefetch_from(place, 0, HEADER + CACHE_LINE);
    }

    /// Prefetches the operation at `place`, likewise.
    pub fn prefetch(&self, place: Place) {
        self.prefetch_from(place, 0, 4 * CACHE_LINE);
    }

    /// Prefetches the next few operations from `place` on.
    pub fn prefetch_ops(&self, place: Place) {
        self.prefetch_from(place, 0, 48 * CACHE_LINE);
    }

    fn prefetch_from(&self, place: Place, skip: usize, len: usize) {
        let rest = &self.chunk(place.chunk())[place.entry() + place.op() + skip..];
        prefetch(&rest[..rest.len().min(len)]);
    }

    /// Starts to bring `len` bytes from `place` into the processor's cache. Called for many places
    /// in a row, the misses overlap, where decoding one after another would wait for each.
    pub fn touch(&self, place: Place, len: usize) {
        let entry = &self.chunk(place.chunk())[place.entry()..];
        let bytes = &entry[place.op()..entry.len().min(place.op() + HEADER + len)];
        let lines = bytes.iter().step_by(CACHE_LINE).chain(bytes.last());
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
    }

    /// `part` of the operation at `place`, if it is large enough to be worth keeping its chunk for.
    pub fn share(&self, place: Place, part: &[u8]) -> Option<Bytes> {
        let chunk = self.sealed.get(place.chunk())?;
        (8 * part.len() > chunk.len()).then(|| chunk.slice_ref(part))
    }

    /// `part` of the operation at `place`, to keep.
    pub fn keep(&self, place: Place, part: &[u8]) -> Bytes {
        self.share(place, part).unwrap_or_else(|| Bytes::copy_from_slice(part))
    }
}
