//! The commit log's files: made ahead of need, kept as history, then reused or removed.
//!
//! Syncing a record costs least when its blocks are already written, since the file system then
//! has no journal to commit. So spare segments are old ones renamed, or else are filled with zeros
//! if there is a journal.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::gaps::{log_gap, mark_gap};
use super::reader::{list_segments, unbroken_end};
use crate::Result;
use crate::disk::{Files, Mode, PAGE, STEP_BYTES};
use crate::format::record::{ALIGN, Place};
use crate::format::sectors::{SECTOR, stamped_for};
use crate::format::{Dir, Name};

/// The size of a quiet store's segments.
const SMALL: u64 = 1 << 20;
/// The least that one counts for in history, which thus bounds how many there are.
const LEAST_WEIGHT: u64 = 32 << 10;
/// How much larger than an earlier one a segment is made, while the load rises.
const GROWTH: u64 = 4;
/// Above this many bytes a second, writing a segment twice costs more than its syncs save.
const PREWRITE_RATE: u64 = 64 << 20;
/// Pages are dropped from the cache this many bytes at a time, which is a whole large folio.
const UNCACHE_BYTES: u64 = 2 << 20;
/// Unused segments to keep: one to move to, and the one that must always follow it.
const SPARES: u64 = 2;

pub(crate) struct Segments {
    files: Arc<Files>,
    pub largest: u64,
    /// Without gaps, oldest first.
    live: Mutex<VecDeque<Name>>,
    /// Held while a segment is made. It holds an expired one that is waiting to be reused.
    making: Mutex<Option<Name>>,
    /// Held while one expires or is removed. That can be slow, so no record waits for it.
    expiring: Mutex<()>,
    /// The names found at open are durable. A writer that died may have left one only in the cache.
    named: AtomicBool,
    /// A record waits for the segment that is being made.
    is_awaited: AtomicBool,
}

/// Makes the blank segments that a new log starts with, from `first` on, and makes them durable.
pub fn create_segments(files: &Files, first: u64, largest: u64) -> Result<()> {
    let size = SMALL.min(largest).next_multiple_of(ALIGN).max(ALIGN);
    for number in first..=first + SPARES {
        // They may follow an older log's segments, where a crash must not leave a gap.
        files.sync_dir(Dir::Commits)?;
        create(files, Name::Segment { number, size }, || false)?;
    }
    files.sync_dir(Dir::Commits)
}

/// Fills the segment with zeros for as long as `prewrite` says to, and leaves the rest a hole.
fn create(files: &Files, name: Name, prewrite: impl Fn() -> bool) -> Result<()> {
    let draft = Name::Draft(Dir::Commits);
    let size = name.segment_size();
    files.remove(draft)?;
    let file = files.open(draft, Mode::Create)?;
    file.set_size(size)?;
    file.bypass_cache();
    let room = vec![0u8; (STEP_BYTES + PAGE) as usize];
    let zeros = &room[room.as_ptr().align_offset(PAGE as usize)..];
    for offset in (0..size).step_by(STEP_BYTES as usize).take_while(|_| prewrite()) {
        let end = size.min(offset + STEP_BYTES);
        file.write(&zeros[..(end - offset) as usize], offset)?;
        file.write_back(offset..end)?;
    }
    file.sync()?;
    file.uncache();
    files.rename(draft, name)
}

/// Whether all that the segment holds bears stamps, which shows in its first record. Other bytes
/// would make a tear in a later use of the file look garbled.
fn is_stamped(files: &Files, segment: Name) -> bool {
    let mut first = [0; SECTOR];
    files.open(segment, Mode::Read).and_then(|file| file.read_some(&mut first, 0)).is_ok()
        && stamped_for(&first, 0).is_some()
}

impl Segments {
    /// Also gives the segments before a gap, which only a reader may need.
    pub fn open(files: Arc<Files>, largest: u64) -> Result<(Self, Vec<Name>)> {
        let mut listed = files.list(Dir::Commits)?;
        listed.retain(|name| matches!(name, Name::Segment { .. }));
        // These waited to be reused, and their names will be.
        let expired = listed.partition_point(|name| name.segment_number() == 0);
        listed.drain(..expired).try_for_each(|name| files.remove(name))?;
        let live = listed.split_off(listed.len() - unbroken_end(&listed).len());
        if !listed.is_empty() {
            log_gap(&files);
        }
        let (making, expiring, named, is_awaited) = Default::default();
        Ok((
            Self {
                files,
                largest,
                live: Mutex::new(live.into()),
                making,
                expiring,
                named,
                is_awaited,
            },
            listed,
        ))
    }

    pub fn all(&self) -> Vec<Name> {
        self.live.lock().iter().copied().collect()
    }

    /// The number of the segment that takes records, once its spares have been made.
    pub fn in_use(&self) -> u64 {
        self.live.lock().back().map_or(0, |last| last.segment_number().saturating_sub(SPARES))
    }

    pub fn within(&self, numbers: Range<u64>) -> VecDeque<Name> {
        let live = self.live.lock();
        live.iter().copied().filter(|name| numbers.contains(&name.segment_number())).collect()
    }

    pub fn name(&self, number: u64) -> Option<Name> {
        let live = self.live.lock();
        live.get(number.checked_sub(live.front()?.segment_number())? as usize).copied()
    }

    /// These segments, in the pieces that [`uncache`](Self::uncache) takes.
    pub fn pieces(&self, numbers: Range<u64>) -> VecDeque<(Name, u64)> {
        let pieces = |name: Name| {
            (0..name.segment_size()).step_by(UNCACHE_BYTES as usize).map(move |at| (name, at))
        };
        self.within(numbers).into_iter().flat_map(pieces).collect()
    }

    /// Leaves the page cache to the tables, now that this piece is only history. It may have expired.
    pub fn uncache(&self, (name, offset): (Name, u64)) {
        if let Ok(file) = self.files.open(name, Mode::Read) {
            file.uncache_range(offset..offset + UNCACHE_BYTES);
        }
    }

    /// Gives back the space after `end`, where its segment has ended early. The caller must be the
    /// writer. If this fails, the segment only takes more room until it expires.
    pub fn discard_from(&self, end: Place) {
        let Some(name) = self.name(end.segment).filter(|it| end.offset < it.segment_size()) else {
            return;
        };
        let file = self.files.open(name, Mode::Write);
        if let Err(error) = file.and_then(|it| it.discard(end.offset..name.segment_size())) {
            tracing::debug!(%error, "could not give back the end of a commit-log segment");
        }
    }

    /// What an ended segment counts for in history. Each compaction ends one, however little it
    /// holds, so an end that takes no space is left out, to within a factor of two. That end must be
    /// blank too, as no sector of a record is, since a file system may compress, or count late.
    pub fn weight(&self, segment: Name) -> Result<u64> {
        let mut weight = segment.segment_size();
        let size = self.files.removable_size(segment)?.unwrap_or(0);
        // A large record makes it longer than it was made.
        if size != weight || weight < 2 * LEAST_WEIGHT {
            return Ok(size.max(weight));
        }
        let Ok(file) = self.files.open(segment, Mode::Read) else { return Ok(weight) };
        let is_blank = |offset| {
            file.read(offset, SECTOR).is_ok_and(|sector| sector.iter().all(|byte| *byte == 0))
        };
        let least = file.allocated().unwrap_or(weight).max(LEAST_WEIGHT);
        let half = |weight: u64| (weight / 2).next_multiple_of(ALIGN);
        while half(weight) >= least && is_blank(half(weight)) {
            weight = half(weight);
        }
        Ok(weight)
    }

    /// Makes sure that a segment follows `number`, so that `number` may be used.
    pub fn ensure_successor(&self, number: u64) -> Result<()> {
        if !self.named.load(Ordering::SeqCst) {
            self.files.sync_dir(Dir::Commits)?;
            self.named.store(true, Ordering::SeqCst);
        }
        if self.name(number + 1).is_some() {
            return Ok(());
        }
        // The log has outrun its spares, so the next must last longer.
        let size = self.name(number).map_or(SMALL, |last| GROWTH * last.segment_size());
        self.is_awaited.store(true, Ordering::Relaxed);
        let made = self.extend(number + 1, size, || false);
        self.is_awaited.store(false, Ordering::Relaxed);
        made
    }

    /// Makes the spares after `current`, large enough for `bytes_per_second`.
    /// `has_time` is asked before each step of filling one with zeros, and may pause.
    pub fn prepare(
        &self,
        current: u64,
        bytes_per_second: u64,
        has_time: impl Fn() -> bool,
    ) -> Result<()> {
        let size = bytes_per_second.min(self.largest).next_power_of_two() * 2;
        let pays = bytes_per_second < PREWRITE_RATE && self.files.disk().may_have_journal();
        // The zeros must be written while the one in use lasts. A larger one would be mostly a hole.
        let in_use = self.name(current).filter(|_| pays).map(Name::segment_size);
        let size = in_use.map_or(size, |in_use| size.min(GROWTH * in_use));
        self.extend(current + SPARES, size.max(SMALL), || pays && has_time())
    }

    fn extend(&self, through: u64, size: u64, prewrite: impl Fn() -> bool) -> Result<()> {
        let size = size.min(self.largest).next_multiple_of(ALIGN).max(ALIGN);
        let mut reusable = self.making.lock();
        loop {
            let number = self.live.lock().back().map_or(0, |last| last.segment_number()) + 1;
            if number > through {
                return Ok(());
            }
            // An earlier try may have named a file and then failed to sync the directory.
            let mut name =
                list_segments(&self.files)?.pop().filter(|last| last.segment_number() == number);
            if name.is_none() {
                let old = reusable.take_if(|old| old.segment_size() >= size);
                let new = Name::Segment { number, size: old.map_or(size, Name::segment_size) };
                match old {
                    Some(old) => self.files.rename(old, new)?,
                    None => create(&self.files, new, || {
                        !self.is_awaited.load(Ordering::Relaxed) && prewrite()
                    })?,
                }
                name = Some(new);
            }
            self.files.sync_dir(Dir::Commits)?;
            self.live.lock().extend(name);
        }
    }

    /// Makes history start after `segment`. With `reuse`, that one may become the next spare. The
    /// files of any before it stay, behind the gap, and are the caller's to remove.
    pub fn expire(&self, segment: Name, reuse: bool) -> Result<()> {
        let _turn = self.expiring.lock();
        self.remove_reusable()?;
        if self.live.lock().front().is_some_and(|&oldest| oldest < segment) {
            mark_gap(&self.files, segment.segment_number())?;
        } else {
            // A crash must not bring the one before it back alone.
            self.files.sync_dir(Dir::Commits)?;
        }
        // Its number goes now, or readers would take it for history after its shard logs are gone.
        if reuse && is_stamped(&self.files, segment) {
            let unnumbered = Name::Segment { number: 0, size: segment.segment_size() };
            self.files.rename(segment, unnumbered)?;
            *self.making.lock() = Some(unnumbered);
        } else {
            self.files.remove(segment)?;
        }
        self.live.lock().retain(|&name| name > segment);
        Ok(())
    }

    /// Removes the expired segment that was waiting to be reused.
    pub fn drop_reusable(&self) -> Result<()> {
        let _turn = self.expiring.lock();
        self.remove_reusable()
    }

    fn remove_reusable(&self) -> Result<()> {
        let reusable = self.making.lock().take();
        reusable.map_or(Ok(()), |old| self.files.remove(old))
    }
}
