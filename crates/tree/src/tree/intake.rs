//! Reads cold logs from their files, the quick way: by a [sum](super::sums) as far as the last checkpoint
//! has one, and from there by their chains, several at once in the lanes of a vector.
//!
//! Each is read a chunk at a time into the memory where it stays, and is decoded only once it has
//! passed. The roots cover every byte but the entries' checksums, so those are left to the scrub.

use std::collections::VecDeque;
use std::ops::Range;

use super::log::LARGEST_CHUNK;
use super::memtable::Memtable;
use super::sums::{Summing, Voucher};
use super::{ColdLog, Forest};
use crate::disk::Files;
use crate::format::Extent;
use crate::format::entry::{self, Entry};
use crate::{Root, ShardId};

/// The start of a cold log, in memory and checked. An open reads these before it knows where the logs end.
pub struct LogStart {
    pub(super) memtable: Memtable,
    bytes: u64,
    /// The shard's root before them, and after.
    start: Root,
    end: Root,
}

/// Some bytes of a cold log, as chunks of whole entries. They end early at any failure.
struct Chunks<'a> {
    files: &'a Files,
    rest: VecDeque<Extent>,
}

impl LogStart {
    /// All of each of `colds`, or `None` for one that does not lead to its root. That may yet be mended.
    pub fn read_all(files: &Files, is_pooled: bool, colds: &[&ColdLog]) -> Vec<Option<Self>> {
        let starts = Vec::from_iter(colds.iter().map(|cold| Self::of(cold, files, is_pooled)));
        let rest =
            |(cold, start): (&&ColdLog, &Self)| Chunks::of(cold, start.bytes..cold.bytes, files);
        let mut rests = Vec::from_iter(colds.iter().zip(&starts).map(rest));
        let (mut roots, mut read) =
            (Vec::from_iter(starts.iter().map(|it| it.end)), vec![vec![]; colds.len()]);
        loop {
            let chunks = Vec::from_iter(rests.iter_mut().map(Iterator::next));
            if chunks.iter().all(Option::is_none) {
                break;
            }
            entry::advance_all(
                &mut roots,
                chunks.iter().map(|it| it.as_deref().unwrap_or_default()),
            );
            read.iter_mut().zip(chunks).for_each(|(read, chunk)| read.extend(chunk));
        }
        let finish = |((start, cold), (chunks, root)): ((Self, &&ColdLog), _)| {
            (cold.logs.last()?.1 == root).then(|| start.with(chunks, root, is_pooled))
        };
        starts.into_iter().zip(colds).zip(read.into_iter().zip(roots)).map(finish).collect()
    }

    /// As much of `cold` as needs no chain.
    fn of(cold: &ColdLog, files: &Files, is_pooled: bool) -> Self {
        let none =
            || Self { memtable: <_>::default(), bytes: 0, start: cold.start, end: cold.start };
        let vouched = || {
            let (Voucher { bytes, root, sum }, mut summing) =
                (cold.voucher?, Summing::new(cold.start));
            let chunks = Vec::from_iter(
                Chunks::of(cold, 0..bytes, files).inspect(|it| summing.add_chunk(it)),
            );
            let start =
                (summing.finish(root) == sum).then(|| none().with(chunks, root, is_pooled))?;
            *start.memtable.summing.lock() = Some(summing);
            Some(start)
        };
        cold.take_start().filter(|it| it.start == cold.start).or_else(vouched).unwrap_or_else(none)
    }

    /// With further `chunks`, which are known to lead to `end`.
    fn with(mut self, chunks: Vec<Vec<u8>>, end: Root, is_pooled: bool) -> Self {
        for chunk in chunks {
            self.bytes += chunk.len() as u64;
            self.memtable.log.adopt(chunk, is_pooled);
        }
        self.memtable.list();
        Self { end, ..self }
    }

    /// Counts it against the budget.
    pub(super) fn charge(&mut self, forest: &Forest, shard: ShardId) {
        self.memtable.recharge(forest, shard);
    }
}

impl<'a> Chunks<'a> {
    /// `bytes` counts through all the files of `cold`.
    fn of(cold: &ColdLog, bytes: Range<u64>, files: &'a Files) -> Self {
        let (mut before, mut rest) = (0, VecDeque::new());
        for &(whole, _) in cold.logs.iter() {
            let [offset, end] =
                [bytes.start, bytes.end].map(|at| at.saturating_sub(before).min(whole.len));
            rest.extend((offset < end).then(|| Extent { offset, len: end - offset, ..whole }));
            before += whole.len;
        }
        // A cold disk gets each file's requests at once.
        for &Extent { file, offset, len } in rest.iter().filter(|it| it.len > LARGEST_CHUNK as u64)
        {
            files.reader(file).inspect(|file| file.prefetch(offset..offset + len)).ok();
        }
        Self { files, rest }
    }

    fn read(&self, from: Extent) -> Option<Vec<u8>> {
        let read =
            |len: usize| self.files.read(Extent { len: from.len.min(len as u64), ..from }).ok();
        let mut chunk = read(LARGEST_CHUNK)?;
        let first = entry::first_size(&chunk)?;
        if first > chunk.len() {
            chunk = read(first)?;
        }
        chunk.truncate(entry::entries(&chunk).map(Entry::size).sum());
        (!chunk.is_empty()).then_some(chunk)
    }
}

impl Iterator for Chunks<'_> {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let from = self.rest.pop_front()?;
        let chunk = self.read(from);
        match chunk.as_ref().map(|it| it.len() as u64) {
            None => self.rest.clear(),
            Some(len) if len < from.len => {
                self.rest.push_front(Extent {
                    offset: from.offset + len,
                    len: from.len - len,
                    ..from
                });
            }
            Some(_) => {}
        }
        chunk
    }
}
