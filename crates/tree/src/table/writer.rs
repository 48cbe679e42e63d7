//! Writes one table, in key order and in bounded memory.

use bytes::Bytes;

use super::bands::Backdrop;
use super::block::{self, Builder, shared_prefix};
use super::ceilings::Ceilings;
use super::columns::Packer;
use super::counters::Counters;
use super::directory::{self, IsAboveOlder};
use super::forms::{Forms, Prefix};
use super::frame::{self, Codec, Location};
use super::parts::{Partition, TopIndexes, encode_filter};
use super::pins::Pins;
use super::sieve::SieveBuilder;
use super::{Edge, Moment, Outline, Ranges, Record, Span, TableMeta, key_hash};
use crate::commit::number_ahead;
use crate::disk::{Files, Handle, Mode, STEP_BYTES};
use crate::format::{Name, VERSION};
use crate::tree::Totals;
use crate::{Result, Root, Seq, ShardId, limits};

/// Ends every table.
const MAGIC: &[u8; 8] = b"srtable\n";

/// Bytes gathered for one write.
const WRITE_BYTES: usize = 128 << 10;

const PAGE: usize = 4 << 10;

/// A bound up to this length is too short to matter to the size of a block. See [`least_size`].
const SHORT_BOUND: usize = 128;
const LEAST_FAN_OUT: usize = 12;
const _: () = assert!(LEAST_FAN_OUT * (limits::KEY_BYTES + 1) <= block::LIMIT);

/// The top block holds this many bytes of index, and the directory lists this many owners. Both so
/// stay small blocks.
const GUIDE: usize = 64 << 10;

/// After a block that would not compress, this many are stored without trying.
const PLAIN_STREAK: u32 = 7;

/// A table being written. It makes its file late, and the caller removes it after an error.
pub struct Writer<'a> {
    output: Output<'a>,
    meta: TableMeta,
    block_bytes: usize,
    data: Builder,
    index: Builder,
    top: Builder,
    partitions: usize,
    top_indexes: TopIndexes,
    directory: directory::Builder<'a>,
    counters: Counters,
    sieve: Option<SieveBuilder<'a>>,
    forms: Forms,
    ceilings: Ceilings,
    ranges: Ranges,
    range_bytes: usize,
    first_key: Option<Bytes>,
    last_key: Vec<u8>,
    /// Of the last key.
    prefixes: Vec<Prefix>,
    /// The length of the last key's owner, if that began in the data block after another.
    unsplit: Option<usize>,
    /// Scratch space for the block being finished.
    body: Vec<u8>,
}

/// Frames on their way into the file.
struct Output<'a> {
    files: &'a Files,
    name: Name,
    file: Option<Handle>,
    salt: u32,
    pending: Vec<u8>,
    written: u64,
    sent: u64,
    hasher: blake3::Hasher,
    plain_streak: u32,
    packer: Option<Packer>,
}

impl<'a> Writer<'a> {
    /// Table `id` of `shard`, with data blocks of about `block_bytes`. Its salt comes from `seed`.
    pub fn new(
        files: &'a Files,
        (shard, id): (ShardId, u64),
        seed: u64,
        block_bytes: usize,
        backdrop: &'a Backdrop,
        is_above_older: IsAboveOlder<'a>,
        sieve: Option<SieveBuilder<'a>>,
    ) -> Self {
        let salt = key_hash([id, shard.into(), seed].map(u64::to_le_bytes).as_flattened()) as u32;
        let meta = TableMeta {
            id,
            size: 0,
            hash: Root::default(),
            span: Span::ALL,
            clipped: false,
            horizon: 0,
            ahead: 0,
            records: 0,
            tombstones: 0,
            strays: 0,
            bands: Default::default(),
            outline: None,
            has_ranges: false,
            largest: 0,
            salt,
            top: Location::default(),
            lowest: Seq::MAX,
            pins: Pins::default(),
        };
        let output = Output {
            files,
            name: meta.name(shard),
            file: None,
            salt,
            pending: Vec::with_capacity(WRITE_BYTES + 4 * block_bytes),
            written: 0,
            sent: 0,
            hasher: blake3::Hasher::new(),
            plain_streak: 0,
            packer: None,
        };
        Self {
            output,
            meta,
            block_bytes,
            data: Builder::default(),
            index: Builder::default(),
            top: Builder::default(),
            partitions: 0,
            top_indexes: TopIndexes::default(),
            directory: directory::Builder::new(backdrop, is_above_older, guide(block_bytes)),
            counters: Counters::default(),
            sieve,
            forms: backdrop.forms,
            ceilings: Ceilings::new(backdrop.forms),
            ranges: Ranges::default(),
            range_bytes: 0,
            first_key: None,
            last_key: Vec::new(),
            prefixes: Vec::new(),
            unsplit: None,
            body: Vec::new(),
        }
    }

    /// Has its data blocks packed in columns.
    pub fn pack(&mut self) {
        self.output.packer = Some(Packer::new());
    }

    /// Whether it has reached `bytes`, or its top block is as large as one should get.
    pub fn is_full(&self, bytes: u64) -> bool {
        self.output.size() + (self.data.size() + self.range_bytes) as u64 >= bytes
            || self.top.size() + self.range_bytes >= block::LIMIT / 2
    }

    /// Adds a key above all before it.
    pub fn add(&mut self, key: &[u8], record: Record<'_>) -> Result<()> {
        let size = key.len() + record.value.map_or(0, <[u8]>::len);
        let shared = shared_prefix(&self.last_key, key);
        self.sieve.take_if(|sieve| !sieve.add(key, shared));
        self.directory.leave(Some(shared));
        self.unsplit.take_if(|len| *len > shared);
        // A block ends between owners if it can: a scan then reads one, and its bound is short.
        let is_full = self.data.size() >= self.block_bytes << u8::from(self.unsplit.is_some());
        // A large value gets a block of its own, so that reading its neighbours stays cheap.
        if (is_full || size >= self.block_bytes)
            && self.data.size() + size >= least_size(bound(&self.last_key, key))
        {
            self.finish_data(Some(key))?;
        }
        if !(self.data.is_empty() && self.index.is_empty()) {
            self.ceilings.add(&self.last_key, &self.prefixes, Some(shared));
        }
        let own = self.forms.split(key, shared, &mut self.prefixes);
        if let Some(Prefix { len, .. }) = own.filter(|it| it.len > shared && !self.data.is_empty())
        {
            self.unsplit.get_or_insert(len);
        }
        self.directory.add(key, &self.prefixes, own);
        if own.is_none() {
            self.counters.add(key, record);
        }
        self.data.add(key, |out| record.encode(out));
        self.first_key.get_or_insert_with(|| Bytes::copy_from_slice(key));
        key.clone_into(&mut self.last_key);

        self.meta.records += 1;
        self.meta.tombstones += u64::from(record.value.is_none());
        self.meta.horizon = self.meta.horizon.max(record.seq + 1);
        if record.value.is_some() {
            self.meta.lowest = self.meta.lowest.min(record.seq);
            self.meta.ahead = self.meta.ahead.max(number_ahead(key, record.seq));
        }
        self.meta.largest = self.meta.largest.max(size as u32);
        Ok(())
    }

    /// From `key` until the next call's, deletes the versions in older tables that are `below`.
    pub fn delete_from(&mut self, key: Bytes, below: Moment) {
        let below = Moment::of(below.seq);
        if self.ranges.below(&key) != below {
            self.range_bytes += key.len() + size_of::<u64>();
            self.ranges.push(key, below);
        }
    }

    /// Ends the table at `end` and syncs it, or gives `None` if there is nothing in it.
    pub fn finish(mut self, end: &Edge) -> Result<Option<TableMeta>> {
        if let Some(end) = end.key() {
            self.delete_from(end.clone(), Moment::default());
        }
        let Some(span) = self.span() else { return Ok(None) };
        self.directory.leave(None);
        self.finish_data(None)?;
        let (bands, mut outline, strays) = self.directory.finish(&mut self.body);
        if !self.body.is_empty() {
            outline.directory = self.output.frame(&mut self.body, false)?;
        }
        self.ranges.encode(&mut self.body);
        self.top.finish(&mut self.body);
        self.top_indexes.encode(&mut self.body);
        let top = self.output.frame(&mut self.body, false)?;
        let (size, hash) = self.output.finish(top)?;
        let deletes_below = self.ranges.horizon();
        let (horizon, outline) =
            (self.meta.horizon.max(deletes_below), Some(Outline { deletes_below, ..outline }));
        let has_ranges = self.ranges.span().is_some();
        let table = TableMeta {
            size,
            hash,
            span,
            bands,
            outline,
            strays,
            horizon,
            has_ranges,
            top,
            ..self.meta
        };
        // Otherwise its bands and its directory do that work.
        if let Some(sieve) = self.sieve
            && *end == Edge::End
            && !Totals::of_table(&table).has_few_strays()
        {
            sieve.finish(&table, &self.ranges);
        }
        Ok(Some(table))
    }

    fn span(&self) -> Option<Span> {
        let keys = self.first_key.as_ref().map(|first| Span {
            start: Edge::Before(first.clone()),
            end: Edge::after(&self.last_key),
        });
        // A range's keys can be slices of a cached block, which the manifest must not keep.
        let own = |edge: Edge| edge.key().map_or(Edge::End, |key| Edge::before(key));
        let ranges =
            self.ranges.span().map(|all| Span { start: own(all.start), end: own(all.end) });
        keys.into_iter().chain(ranges).reduce(|keys, ranges| Span {
            start: keys.start.min(ranges.start),
            end: keys.end.max(ranges.end),
        })
    }

    /// An index should about fill a page, which is what the kernel reads and caches. Large blocks
    /// take many keys to fill one, and their large filter is seldom read.
    fn is_partition_full(&self, bound: &[u8]) -> bool {
        let keys = if self.block_bytes > PAGE { 2 * self.block_bytes } else { self.block_bytes };
        let index_bytes = self.block_bytes.min(PAGE).max(least_size(bound));
        self.directory.strays.len() >= keys
            || self.index.size() >= index_bytes
            || self.counters.is_full()
    }

    /// Ends the data block before the `next` key, and its partition too if that is full.
    fn finish_data(&mut self, next: Option<&[u8]>) -> Result<()> {
        if self.data.is_empty() {
            return Ok(());
        }
        self.unsplit = None;
        self.counters.end_block(self.data.size());
        self.data.finish(&mut self.body);
        let location = self.output.frame(&mut self.body, true)?;
        let bound = next.map_or(&self.last_key[..], |next| bound(&self.last_key, next));
        self.index.add(bound, |out| location.encode(out));

        if next.is_none() || self.is_partition_full(bound) {
            self.directory.end_partition();
            encode_filter(&mut self.directory.strays, &mut self.body);
            let filter = self.output.frame(&mut self.body, false)?;
            self.counters.finish(&mut self.body);
            if !self.body.is_empty() {
                self.output.frame(&mut self.body, false)?;
            }
            self.index.finish(&mut self.body);
            let mut index = Location { offset: self.output.size(), len: 0 };
            if !self.top_indexes.add(self.partitions, &self.body, guide(self.block_bytes)) {
                index = self.output.frame(&mut self.body, false)?;
            }
            self.body.clear();
            self.partitions += 1;
            self.ceilings.add(&self.last_key, &self.prefixes, None);
            self.ceilings.finish(&mut self.body);
            self.top
                .add(bound, |out| Partition { filter, index, ceilings: &self.body }.encode(out));
            self.body.clear();
        }
        Ok(())
    }
}

/// [`GUIDE`], or less where a budget is so small that its data blocks are under a page.
fn guide(block_bytes: usize) -> usize {
    GUIDE / PAGE * block_bytes.min(PAGE)
}

/// The size below which a block must not end, if its parent would then keep `bound` for it. Long keys
/// that differ only at their ends would otherwise fill each block alone, and a table with a few.
fn least_size(bound: &[u8]) -> usize {
    LEAST_FAN_OUT * bound.len().saturating_sub(SHORT_BOUND)
}

/// A short key that is at or above `last` and below `next`.
fn bound<'k>(last: &'k [u8], next: &'k [u8]) -> &'k [u8] {
    let len = shared_prefix(last, next) + 1;
    if len < next.len() { &next[..len] } else { last }
}

impl Output<'_> {
    fn size(&self) -> u64 {
        self.written + self.pending.len() as u64
    }

    /// Moves `body` into the table.
    fn frame(&mut self, body: &mut Vec<u8>, is_data: bool) -> Result<Location> {
        let offset = self.size();
        let tries = is_data && self.plain_streak == 0;
        let best = self.packer.as_mut().map_or(Codec::Lz4, Codec::Columns);
        let codec = if tries { best } else { Codec::Plain };
        let compressed = frame::seal(body, codec, self.salt, offset, &mut self.pending);
        self.plain_streak = match tries && !compressed {
            true => PLAIN_STREAK,
            false => self.plain_streak.saturating_sub(1),
        };
        body.clear();
        body.shrink_to(block::KEPT_BYTES);
        let location = Location { offset, len: self.size() - offset };
        if self.pending.len() >= WRITE_BYTES {
            self.write(false)?;
        }
        Ok(location)
    }

    /// Adds the footer, with which a table can be read without its manifest.
    fn finish(&mut self, top: Location) -> Result<(u64, Root)> {
        self.pending.extend_from_slice(&top.offset.to_le_bytes());
        self.pending.extend_from_slice(&self.salt.to_le_bytes());
        self.pending.extend_from_slice(&VERSION.to_le_bytes());
        self.pending.extend_from_slice(MAGIC);
        self.write(true)?;
        Ok((self.written, Root(self.hasher.finalize().into())))
    }

    fn write(&mut self, is_last: bool) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.files.open(self.name, Mode::Create)?),
        };
        file.write(&self.pending, self.written)?;
        self.hasher.update(&self.pending);
        self.written += self.pending.len() as u64;
        self.pending.clear();
        self.pending.shrink_to(block::KEPT_BYTES);
        // A crash can leave a longer file with this name, since its id was never published.
        if is_last && file.size()? > self.written {
            file.set_size(self.written)?;
        }
        if is_last {
            file.sync()?;
        } else if self.written - self.sent >= STEP_BYTES {
            file.write_back(self.sent..self.written)?;
            self.sent = self.written;
        }
        Ok(())
    }
}
