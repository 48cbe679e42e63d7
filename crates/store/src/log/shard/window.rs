//! Lets a batch append to all its busy logs with one system call.
//!
//! A write to a file costs microseconds however small it is, and a batch makes one for each dirty
//! shard. So the end of a busy log is mapped: that is its *window*. The log grows into it in *steps*.
//! The part that first reaches a step is written the usual way, with zeros after it to the step's
//! end. That write takes the space and the pages, so the parts that follow need only be copied.
//!
//! The zeros are *padding*, which belongs to no commit. The checkpoint that syncs a file's last
//! carried part cuts them off first, so a store at rest has neither padding nor windows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::{OpenLog, ShardLogs};
use crate::catalog::LogFile;
use crate::disk::{Handle, MappedWrite, Mapping, PAGE};
use crate::env::{Clock, Env};
use crate::format::entry::MOST_PADDING;
use crate::format::record::Placed;
use crate::governor::{Charge, Memory, Use};
use crate::{Result, Seq, ShardId};

/// A log gets a window once it has had this many recent appends.
const BUSY_APPENDS: u32 = 4;
/// A step is at most this share of the log's recent bytes, since a sync writes its padding too.
const RECENT_SHARE: u64 = 8;
/// A step costs about as much as this many writes, so it must have room for more parts than that.
const LEAST_PARTS: u64 = 4;
/// Most steps are one page, and mapping and unmapping costs more than padding does.
const LEAST_MAPPED: u64 = 4 * PAGE;

/// Windows open at most this often, times the square of the number of cores. Each is unmapped in the
/// end, which waits for every core and holds up every core's copies. Plain writes run side by side.
const LEAST_GAP: Duration = Duration::from_micros(10);
/// The openings of this long may come all at once.
const BURST: Duration = Duration::from_millis(10);

/// Limits the memory of windows, and how fast they open. A log that is refused one is written as usual.
pub(crate) struct Allowance {
    memory: Memory,
    clock: Arc<dyn Clock>,
    gap_micros: u64,
    /// When the openings so far would be over, if each took a gap.
    busy_until: AtomicU64,
}

/// The mapped end of a log file.
pub(super) struct Window {
    pub mapping: Arc<dyn Mapping>,
    mapped: Range<u64>,
    /// The file reaches this far, so parts up to here can be copied. The mapping may go further.
    padded: u64,
    /// Mapped pages count toward the resident size.
    _charge: Charge,
}

/// The carried parts that a log file has had. Each checkpoint halves both counts.
#[derive(Clone, Copy, Default)]
pub(super) struct Recent {
    appends: u32,
    bytes: u64,
}

/// A part that has its place in a window, and has yet to be copied there.
pub(super) struct Deferred<'a> {
    pub mapping: Arc<dyn Mapping>,
    pub placed: Placed,
    pub entries: &'a [u8],
}

impl Allowance {
    pub fn new(env: &Env, memory: Memory) -> Self {
        let gap_micros = LEAST_GAP.as_micros() as u64 * (env.scheduler.cores() as u64).pow(2);
        Self { memory, clock: env.clock.clone(), gap_micros, busy_until: AtomicU64::new(0) }
    }

    /// Counts an opening, if one may come now.
    fn open(&self) -> Option<()> {
        let now = self.clock.monotonic().as_micros() as u64;
        let horizon = now + BURST.as_micros() as u64;
        let book = |until: u64| (until <= horizon).then(|| until.max(now) + self.gap_micros);
        self.busy_until.fetch_update(Ordering::Relaxed, Ordering::Relaxed, book).ok().map(drop)
    }

    fn charge(&self, bytes: u64) -> Option<Charge> {
        self.memory.try_charge(Use::Windows, bytes)
    }
}

impl Recent {
    /// The step to pad for the parts after one of `len` bytes that ends at `end`, if any is worth
    /// it. Steps are aligned to their size, so that the kernel can keep one in one piece.
    fn step_after(self, len: u64, end: u64) -> Option<Range<u64>> {
        let size = 1 << (self.bytes / RECENT_SHARE).clamp(PAGE, MOST_PADDING).ilog2();
        let start = end - end % size;
        let usual = len.min(self.bytes / u64::from(self.appends));
        (self.appends >= BUSY_APPENDS && start + size - end > LEAST_PARTS * usual)
            .then_some(start..start + size)
    }
}

impl ShardLogs {
    /// Writes a carried part, or else gives the mapping that it must be copied to. The file should
    /// have `known_len` bytes, and a copy past its end fails by itself.
    pub(super) fn write_or_defer(
        &self,
        open: &mut OpenLog,
        placed: &Placed,
        entries: &[u8],
        known_len: u64,
    ) -> Result<Option<Arc<dyn Mapping>>> {
        let len = u64::from(placed.len);
        open.recent.appends = open.recent.appends.saturating_add(1);
        open.recent.bytes += len;
        if let Some(window) = open.window.as_ref().filter(|window| placed.end() <= window.padded) {
            return Ok(Some(window.mapping.clone()));
        }
        self.files.check_not_shortened(&open.handle, known_len)?;
        open.window.take_if(|window| placed.end() >= window.mapped.end);
        let step = open.recent.step_after(len, placed.end());
        let Some(window) = step.and_then(|step| self.window_over(open, step)) else {
            return open.handle.write(entries, placed.offset).map(|()| None);
        };
        let mut padded = vec![0; (window.padded - placed.offset) as usize];
        padded[..entries.len()].copy_from_slice(entries);
        match open.handle.write(&padded, placed.offset) {
            Ok(()) => open.window = Some(window),
            // The last of a disk's space may hold the part, though not its padding.
            Err(error) if error.is_disk_full() => open.handle.write(entries, placed.offset)?,
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    /// Takes the log's window and lengthens it to the end of `step`, or else opens a new one.
    fn window_over(&self, open: &mut OpenLog, step: Range<u64>) -> Option<Window> {
        if let Some(window) = open.window.take().filter(|window| step.end <= window.mapped.end)
            && let Some(_charge) = self.allowance.charge(step.end - window.mapped.start)
        {
            return Some(Window { padded: step.end, _charge, ..window });
        }
        self.allowance.open()?;
        let _charge = self.allowance.charge(step.end - step.start)?;
        let mapped = step.start..step.end.max(step.start + LEAST_MAPPED);
        let mapping = open.handle.map(mapped.clone())?.into();
        Some(Window { mapping, mapped, padded: step.end, _charge })
    }

    /// Copies each part to its window. A copy that fails gives no reason, so that part is then
    /// written the usual way, which works or says why not.
    pub(super) fn copy(&self, parts: &[Deferred<'_>]) -> Result<()> {
        let writes = Vec::from_iter(parts.iter().map(|part| MappedWrite {
            mapping: &*part.mapping,
            offset: part.placed.offset,
            bytes: part.entries,
        }));
        let mut done = 0;
        while done < parts.len() {
            let count = self.files.write_mapped(&writes[done..])?;
            if count == 0 {
                let Deferred { placed, entries, .. } = &parts[done];
                let mut log = self.slot(placed.shard).log.lock();
                let known_len = log.known_len(placed.log);
                let open = self.open(placed.shard, &mut log, placed.log)?;
                open.window = None;
                self.files.check_not_shortened(&open.handle, known_len)?;
                open.handle.write(entries, placed.offset)?;
            }
            done += count.max(1);
        }
        Ok(())
    }

    /// Readies a file of `size` bytes for the sync of a checkpoint, whose catalog is at `seq` and
    /// has it as `saved`. If no later checkpoint will come to the file, its padding goes.
    pub fn trim(
        &self,
        shard: ShardId,
        saved: &LogFile,
        seq: Seq,
        file: &Handle,
        size: u64,
    ) -> Result<()> {
        let mut log = self.slot(shard).log.lock();
        let final_len = match log.tail.filter(|tail| tail.first_seq == saved.first_seq) {
            Some(tail) => (log.last_carried <= seq).then_some(tail.len),
            None => (log.closed_through <= seq).then_some(saved.len),
        };
        // If the sync fails, that is forgotten with the handle.
        log.note_synced(saved.first_seq, saved.carried_end.min(size));
        // More than padding goes only by a cut that tells the next open of itself.
        let is_owed = self.cuts.is_owed((shard, saved.first_seq));
        let cut = final_len.filter(|&len| len < size && !is_owed);
        if let Some(open) = log.handles.iter_mut().find(|open| open.first_seq == saved.first_seq) {
            let Recent { appends, bytes } = open.recent;
            open.recent = Recent { appends: appends / 2, bytes: bytes / 2 };
            if final_len.is_some() {
                open.window = None;
            }
            if cut.is_some() {
                open.booked = 0;
            }
        }
        cut.map_or(Ok(()), |len| file.set_size(len))
    }
}
