//! Lets a batch append to all its busy logs with one system call.
//!
//! A write to a file costs microseconds however small it is, and a batch makes one for each dirty
//! shard. So the end of a busy log is mapped: that is its *window*. The part that first reaches a
//! window is written the usual way, with zeros after it to the window's end. That write takes the
//! space and the pages, so the parts that follow need only be copied.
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
/// A window is at most this share of the log's recent bytes, since a sync writes its padding too.
const RECENT_SHARE: u64 = 8;
/// A window costs about as much as this many writes, so it must have room for more parts than that.
const LEAST_PARTS: u64 = 4;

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

/// The mapped end of a log file. The file is at least as long as the window.
pub(super) struct Window {
    mapping: Box<dyn Mapping>,
    range: Range<u64>,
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
    pub window: Arc<Window>,
    pub placed: Placed,
    pub entries: &'a [u8],
}

impl Allowance {
    pub fn new(env: &Env, memory: Memory) -> Self {
        let gap_micros = LEAST_GAP.as_micros() as u64 * (env.scheduler.cores() as u64).pow(2);
        Self { memory, clock: env.clock.clone(), gap_micros, busy_until: AtomicU64::new(0) }
    }

    fn take(&self, bytes: u64) -> Option<Charge> {
        let now = self.clock.monotonic().as_micros() as u64;
        let horizon = now + BURST.as_micros() as u64;
        let book = |until: u64| (until <= horizon).then(|| until.max(now) + self.gap_micros);
        self.busy_until.fetch_update(Ordering::Relaxed, Ordering::Relaxed, book).ok()?;
        self.memory.try_charge(Use::Windows, bytes)
    }
}

impl Recent {
    /// The window to open for the parts after one of `len` bytes that ends at `end`, if any is
    /// worth it. Windows are aligned to their size, so that the kernel can keep one in one piece.
    fn window_after(self, len: u64, end: u64) -> Option<Range<u64>> {
        let size = 1 << (self.bytes / RECENT_SHARE).clamp(PAGE, MOST_PADDING).ilog2();
        let start = end - end % size;
        let usual = len.min(self.bytes / u64::from(self.appends));
        (self.appends >= BUSY_APPENDS && start + size - end > LEAST_PARTS * usual)
            .then_some(start..start + size)
    }
}

impl ShardLogs {
    /// Writes a carried part, or else gives the window that it must be copied to.
    pub(super) fn write_or_defer(
        &self,
        open: &mut OpenLog,
        placed: &Placed,
        entries: &[u8],
    ) -> Result<Option<Arc<Window>>> {
        let len = u64::from(placed.len);
        open.recent.appends = open.recent.appends.saturating_add(1);
        open.recent.bytes += len;
        open.window.take_if(|window| placed.end() > window.range.end);
        if let Some(window) = &open.window {
            return Ok(Some(window.clone()));
        }
        let range = open.recent.window_after(len, placed.end());
        let Some(window) = range.and_then(|range| self.map(&open.handle, range)) else {
            return open.handle.write(entries, placed.offset).map(|()| None);
        };
        let mut padded = vec![0; (window.range.end - placed.offset) as usize];
        padded[..entries.len()].copy_from_slice(entries);
        match open.handle.write(&padded, placed.offset) {
            Ok(()) => open.window = Some(Arc::new(window)),
            // The last of a disk's space may hold the part, though not its padding.
            Err(error) if error.is_disk_full() => open.handle.write(entries, placed.offset)?,
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn map(&self, file: &Handle, range: Range<u64>) -> Option<Window> {
        let _charge = self.allowance.take(range.end - range.start)?;
        Some(Window { mapping: file.map(range.clone())?, range, _charge })
    }

    /// Copies each part to its window. A copy that fails gives no reason, so that part is then
    /// written the usual way, which works or says why not.
    pub(super) fn copy(&self, parts: &[Deferred<'_>]) -> Result<()> {
        let writes = Vec::from_iter(parts.iter().map(|part| MappedWrite {
            mapping: &*part.window.mapping,
            offset: part.placed.offset,
            bytes: part.entries,
        }));
        let mut done = 0;
        while done < parts.len() {
            let count = self.files.write_mapped(&writes[done..])?;
            if count == 0 {
                let Deferred { placed, entries, .. } = &parts[done];
                let mut log = self.slot(placed.shard).log.lock();
                let open = self.open(placed.shard, &mut log, placed.log)?;
                open.window = None;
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
        let cut = final_len.filter(|&len| len < size);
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
