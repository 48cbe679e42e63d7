//! The catalog at the root being shown, and the shard logs that it names.

use std::cmp::max_by_key;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::TURN_BYTES;
use super::pin::{Fingerprint, Pin, moved_on};
use super::source::Source;
use crate::catalog::{Catalog, LogFile, ShardState};
use crate::disk::{Files, Handle, Mode};
use crate::format::manifest::Manifest;
use crate::format::{Extent, Name, aside, entry, sectors};
use crate::layout::Copies;
use crate::{Error, Head, Result, Root, Seq, ShardId};

/// A manifest, and the records from there to some root.
#[derive(Clone)]
pub(super) struct View {
    pub source: Arc<Source>,
    pub base: Arc<Base>,
    pub catalog: Catalog,
    /// Read only when a log file turns out to need them: there can be millions.
    copies: OnceLock<Arc<Copies>>,
}

/// A manifest and its catalog.
pub(super) struct Base {
    pub fingerprint: Fingerprint,
    pub manifest: Manifest,
    pub catalog: Catalog,
}

/// A place in one of a shard's log files.
#[derive(Clone, Copy)]
pub(crate) struct LogPlace {
    pub offset: u64,
    /// The shard's root there.
    pub root: Root,
}

impl View {
    /// The state at the pinned manifest, or at `old`'s root if that is later. Only the pages that
    /// `old` lacks are read, or that the open store lacks if this is for its own reads.
    pub fn new(
        source: Arc<Source>,
        pin: &Pin,
        manifest: Manifest,
        old: Option<&View>,
    ) -> Result<Self> {
        let old = old.filter(|old| old.base.manifest.generation <= manifest.generation);
        let shared = old.map(|old| (&old.base.manifest, &old.base.catalog));
        let checkpointed = match source.context.own() {
            Some(store) => store.catalog_of(&manifest, source.files())?,
            None => manifest.catalog(source.files(), shared)?,
        };
        let later = old.filter(|old| old.catalog.position().index > checkpointed.position().index);
        let mut catalog =
            later.map_or_else(|| checkpointed.clone(), |old| old.with_tables_of(&checkpointed));
        // The record that starts an epoch changes no root, so the view may stop short of it.
        catalog.overview.info.epoch = catalog.overview.info.epoch.max(source.overview.info.epoch);
        let base = Base { fingerprint: pin.fingerprint, manifest, catalog: checkpointed };
        Ok(Self { source, base: Arc::new(base), catalog, copies: OnceLock::new() })
    }

    /// A checkpoint is seconds old when it appears, and all that it adds to the records is which
    /// logs became tables, and how old commits are. Taking just that saves reading those seconds again.
    fn with_tables_of(&self, checkpointed: &Catalog) -> Catalog {
        let mut catalog = self.catalog.clone();
        catalog.overview.ages = checkpointed.overview.ages.clone();
        for (shard, saved) in checkpointed.changed_since(&self.base.catalog) {
            let state = catalog.shard_mut(shard);
            let mut logs = std::mem::take(&mut state.logs);
            logs.retain(|log| log.first_seq > saved.flushed_seq);
            let compaction = max_by_key(state.compaction, saved.compaction, |it| it.index);
            *state = ShardState { root: state.root, logs, compaction, ..saved.clone() };
        }
        catalog
    }

    pub fn head(&self) -> Head {
        self.catalog.position().head
    }

    /// Takes in the records up to `head`.
    pub fn advance(&mut self, head: Head) -> Result<()> {
        self.advance_to(head.seq)?;
        if self.head() == head { Ok(()) } else { Err(moved_on()) }
    }

    /// Takes in the records up to the one that has `seq`, which must be saved.
    pub fn advance_to(&mut self, seq: Seq) -> Result<()> {
        let mut reader = self.source.reader();
        self.copies.take();
        while self.head().seq < seq {
            let (record, _) = reader.next_needed(self.catalog.position())?;
            self.catalog.apply(&record);
        }
        Ok(())
    }

    /// One of a shard's log files from `start` on, checked against the shard's root.
    ///
    /// The file itself nearly always has the bytes. It may lack carried ones after a power loss or
    /// a failed sync, and then their copies stand in.
    pub fn read_log(&self, shard: ShardId, log: &LogFile, start: LogPlace) -> Result<Vec<u8>> {
        let range = start.offset..log.len;
        let (files, mut extents) = (self.source.files(), vec![log.extent(shard)]);
        let read = |extents: &[Extent]| {
            let bytes = read_extents(files, extents, range.clone())?;
            check_log(&bytes, shard, log, start).map(|()| bytes)
        };
        let mut found = read(&extents);
        if matches!(found, Err(Error::Damaged { .. })) && self.needs_copies(shard, log, &range) {
            extents = self.copies()?.extents(shard, &[*log]);
            found = read(&extents);
        }
        found.or_else(|error| aside::read_again(files, shard, &extents, error, read))
    }

    /// Whether `range` of a log file has bytes that only the commit log is sure to have.
    fn needs_copies(&self, shard: ShardId, log: &LogFile, range: &Range<u64>) -> bool {
        let synced = self.base.manifest.synced_len(&self.base.catalog, (shard, log.first_seq));
        range.start.max(synced) < range.end.min(log.carried_end)
    }

    /// `range` of a log file, as recovery would leave it.
    pub fn read_mended(&self, shard: ShardId, log: &LogFile, range: Range<u64>) -> Result<Vec<u8>> {
        let extents = match self.needs_copies(shard, log, &range) {
            true => self.copies()?.extents(shard, &[*log]),
            false => vec![log.extent(shard)],
        };
        let files = self.source.files();
        read_extents(files, &aside::overlay(files, shard, &extents)?, range)
    }

    pub fn copies(&self) -> Result<&Copies> {
        if let Some(copies) = self.copies.get() {
            return Ok(copies);
        }
        let index = self.catalog.position().index;
        let copies = Copies::read(&mut self.source.reader(), &self.base.manifest, index)?;
        Ok(self.copies.get_or_init(|| Arc::new(copies)))
    }
}

fn check_log(bytes: &[u8], shard: ShardId, log: &LogFile, start: LogPlace) -> Result<()> {
    let file = log.extent(shard).file;
    entry::check(bytes, shard, log.first_seq.saturating_sub(1)).map_err(|at| {
        file.damaged(format!("the entry at byte {} fails its checks", start.offset + at as u64))
    })?;
    let root = entry::advance(start.root, bytes);
    if root == log.root {
        Ok(())
    } else {
        Err(file.damaged("its entries do not lead to the shard's root"))
    }
}

/// Reads `range` of what `extents` hold, end to end.
fn read_extents(files: &Files, extents: &[Extent], range: Range<u64>) -> Result<Vec<u8>> {
    let (mut bytes, mut start, mut open) = (Vec::new(), 0, None::<Handle>);
    for extent in extents {
        let wanted = range.start.max(start)..range.end.min(start + extent.len);
        if !wanted.is_empty() {
            let same = open.take().filter(|open| open.name() == extent.file);
            let file = open.insert(same.map_or_else(|| files.open(extent.file, Mode::Read), Ok)?);
            let (offset, len) = (extent.offset + wanted.start - start, wanted.end - wanted.start);
            let mut piece = match extent.file {
                Name::Segment { .. } => {
                    sectors::read_with(Extent { offset, len, ..*extent }, |it| {
                        read_copy(file, it.offset, it.len as usize)
                    })
                }
                _ => file.read(offset, len as usize),
            }?;
            if bytes.is_empty() { bytes = piece } else { bytes.append(&mut piece) }
        }
        start += extent.len;
    }
    Ok(bytes)
}

/// A shard's copies lie all over the commit log, a few hundred bytes at a time, between those of the
/// other shards. So one that is not cached brings in its neighbours, and they stay for those shards.
fn read_copy(segment: &Handle, offset: u64, len: usize) -> Result<Vec<u8>> {
    segment.read_resident(offset, len).map(Ok).unwrap_or_else(|| {
        let start = offset - offset % TURN_BYTES as u64;
        segment.prefetch(start..start + TURN_BYTES as u64);
        segment.read(offset, len)
    })
}
