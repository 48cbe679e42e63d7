//! Gets a table's blocks from the cache, or else from its file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::cache::Rank;
use super::frame::{self, Location};
use super::parts::Part;
use super::{Reader, Step, Stop, TableMeta};
use crate::disk::Handle;

/// The largest block that counts as small.
const SMALL_BLOCK: u64 = 256 << 10;

/// On a ring, at most this much comes with a block on either side.
const RING_AHEAD: u64 = 32 << 10;

/// Once this many threads wait for the disk, a read that may not wait leaves the files alone. A miss
/// starts a request, so a line of reads would fill the disk's queue ahead of commits, with pages that
/// are evicted before their turn comes.
const CROWD: u32 = 24;

/// What a read may do for a block that is not cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Give up.
    Cache,
    /// Read it and cache it if it is small and the kernel has it in memory. Otherwise give up.
    Memory,
    /// If it is small, be suspended on a ring until it has come, and cache it. Otherwise give up.
    Ring,
    /// Read it and cache it if it is small. Otherwise give up.
    Light,
    /// Read it, and cache it.
    Disk,
    /// Read it and leave the cache alone: nobody will ask again.
    Once,
}

impl Access {
    /// Whether other work waits for its thread, so that it must give up rather than take long.
    pub fn is_quick(self) -> bool {
        matches!(self, Access::Cache | Access::Memory | Access::Ring)
    }

    /// Whether many such reads run at once, so that it must give up rather than hold much memory.
    pub fn is_light(self) -> bool {
        !matches!(self, Access::Disk | Access::Once)
    }
}

impl Reader<'_> {
    pub(super) fn part<P: Part>(&self, table: &TableMeta, location: Location) -> Step<P> {
        self.part_among(table, location, Rank::Guide, || location.offset..location.end())
    }

    /// If the part must come from the disk, all the bytes that it is `among` come in that request.
    /// The others wait in the kernel's cache, or on a ring until the read ends.
    pub(super) fn part_among<P: Part>(
        &self,
        table: &TableMeta,
        location: Location,
        rank: Rank,
        among: impl FnOnce() -> Range<u64>,
    ) -> Step<P> {
        if let Some(part) = self.cache.get(table, location) {
            return Ok(part);
        }
        if self.access == Access::Once {
            return self.parse(table, location, self.fetch(table, location)?);
        }
        if self.access.is_light() && location.len > SMALL_BLOCK {
            return Err(Stop::NeedsDisk);
        }
        let mut frame = self.fetch_among(table, location, among())?;
        // Off a ring there is no copy to save.
        let rank = if self.access == Access::Ring { rank } else { rank.min(Rank::Data) };
        if !self.cache.admits(table, location, rank) {
            return self.parse(table, location, frame);
        }
        if self.access == Access::Ring && frame::is_plain(&frame) {
            frame = Bytes::copy_from_slice(&frame);
        }
        let part: P = self.parse(table, location, frame)?;
        self.cache.insert(table, location, part.clone(), rank);
        Ok(part)
    }

    pub(super) fn fetch(&self, table: &TableMeta, at: Location) -> Step<Bytes> {
        self.fetch_among(table, at, at.offset..at.end())
    }

    pub(super) fn fetch_among(
        &self,
        table: &TableMeta,
        at: Location,
        among: Range<u64>,
    ) -> Step<Bytes> {
        match self.access {
            _ if at.end() > table.size => return Err(self.malformed(table)),
            Access::Cache => return Err(Stop::NeedsDisk),
            Access::Ring => return self.fetch_on_ring(table, at, among),
            _ => {}
        }
        let waiting = &self.cache.waiting;
        if self.access == Access::Memory && waiting.load(Relaxed) >= CROWD {
            return Err(Stop::NeedsDisk);
        }
        let file = self.file_of(table)?;
        // Even for one block: a read that finds its pages missing lets the kernel guess at more.
        file.prefetch(among);
        if self.access == Access::Memory {
            return Ok(file
                .read_resident(at.offset, at.len as usize)
                .ok_or(Stop::NeedsDisk)?
                .into());
        }
        waiting.fetch_add(1, Relaxed);
        let read = file.read(at.offset, at.len as usize);
        waiting.fetch_sub(1, Relaxed);
        Ok(read?.into())
    }

    fn fetch_on_ring(&self, table: &TableMeta, at: Location, among: Range<u64>) -> Step<Bytes> {
        let way = self.cache.way_to(table);
        let start = among.start.max(at.offset.saturating_sub(RING_AHEAD));
        let among = start..among.end.min(at.end() + RING_AHEAD);
        let name = table.name(self.shard);
        self.files.fetch(name, at.offset..at.end(), among, way).ok_or(Stop::NeedsDisk)
    }

    fn file_of(&self, table: &TableMeta) -> Step<Arc<Handle>> {
        let name = table.name(self.shard);
        match self.access {
            Access::Memory => self.files.resident_reader(name).ok_or(Stop::NeedsDisk),
            _ => Ok(self.files.reader(name)?),
        }
    }

    pub(super) fn parse<P: Part>(&self, table: &TableMeta, at: Location, frame: Bytes) -> Step<P> {
        // Many threads may be making such reads, and a small frame can hold megabytes.
        if self.access.is_light() && frame::body_len(&frame) > SMALL_BLOCK {
            return Err(Stop::NeedsDisk);
        }
        let body = frame::open(frame, table.salt, at.offset).ok_or_else(|| {
            // A table that has yet to be synced may be whole only in the kernel's cache.
            if self.access == Access::Ring {
                return Stop::NeedsDisk;
            }
            let detail = format!("the block at byte {} fails its checksum", at.offset);
            table.name(self.shard).damaged(detail).into()
        })?;
        P::parse(body).ok_or_else(|| self.malformed(table))
    }
}
