//! Looks after the shard logs' dirty pages between checkpoints, so that the kernel never has to.
//!
//! When Linux finds a tenth of its page cache dirty, or when reclaim comes to a row of dirty pages,
//! it writes *every* dirty file at once. That is thousands of requests ahead of the next record's
//! sync. So a log's pages are sent to the disk as soon as they make a request of a good size, and
//! those that must wait are marked as in use, which keeps them away from reclaim. The exception is a
//! load that flushes most logs before their turn to be synced: then all wait, while the cache has room.
//!
//! A log that goes out bit by bit also ends up in many pieces, and ext4 then gives it a block to
//! list them in. Those blocks get dirty too, where no hint can reach them. So under lasting load
//! each log has space booked ahead, and a store that is idle or closing gives that back.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::Checkpointer;
use crate::disk::{PageCache, STEP_BYTES};
use crate::env::Pool;
use crate::log::Unsent;
use crate::shared::Part;

/// Each dirty log gets a turn this often. A page that is not used for a second or two can be
/// next in line for reclaim.
const ROUND: Duration = Duration::from_millis(500);
/// Pages move toward reclaim only as the kernel scans others. So a log's turn marks its pages only
/// if this much was scanned since they were last marked. Far more than this is scanned before a
/// page's time comes, even in a small cache.
const MARK_GAP: u64 = 16 << 20;
/// A round is made in slices of this many shards, which take a few hundred microseconds.
const SLICE_SHARDS: usize = 64;
/// The gap between slices. Its least bounds what a round costs in a large store.
const GAP: RangeInclusive<Duration> = Duration::from_millis(6)..=Duration::from_millis(25);
/// A log that is still growing is sent in multiples of this, so its last page stays.
const SEND_BYTES: u64 = 64 << 10;
/// A slice also ends after this many bytes.
const SLICE_BYTES: u64 = 4 * STEP_BYTES;
/// A log that outgrows its space books eight times its size, but no less or more than this ahead.
const BOOK_BYTES: RangeInclusive<u64> = 256 << 10..=4 << 20;
/// Fewer dirty logs than this are soon written, even all at once.
const MANY_LOGS: u64 = 256;

impl Checkpointer {
    /// Goes round the dirty logs for as long as there are any.
    pub(super) fn tend_logs_soon(self: &Arc<Self>) {
        let logs = self.shared.logs.dirty_shards().max(1) as f64;
        let gap = ROUND.mul_f64(SLICE_SHARDS as f64 / logs).clamp(*GAP.start(), *GAP.end());
        let shards = (logs * gap.div_duration_f64(ROUND)).ceil() as usize;
        self.spawn_after(gap, Pool::Checkpoint, move |this| {
            this.tend_logs(shards.min(SLICE_SHARDS));
            if this.shared.logs.dirty_shards() > 0 {
                this.tend_logs_soon();
            } else {
                this.schedule.lock().tending = false;
            }
        });
    }

    fn tend_logs(&self, shards: usize) {
        let cache = self.shared.files.disk().page_cache();
        let scanned = cache.map(|cache| cache.scanned);
        let holds = cache.is_some_and(|cache| self.should_hold(cache));
        let (mut room, books) = (SLICE_BYTES, self.should_book());
        for _ in 0..shards {
            for mut log in self.shared.logs.next_dirty() {
                let size = log.range.end;
                let may_never_go = holds && log.range.start == 0;
                if books && log.is_growing && size > log.booked && !may_never_go {
                    let ahead = (7 * size).clamp(*BOOK_BYTES.start(), *BOOK_BYTES.end());
                    self.shared.logs.book(&log, size + ahead);
                }
                if !holds {
                    room -= self.send_ripe(&mut log, room);
                }
                if scanned.is_none_or(|scanned| scanned >= log.marked_at + MARK_GAP) {
                    self.shared.logs.keep_cached(&log, scanned.unwrap_or(0));
                }
            }
            if room == 0 {
                break;
            }
        }
    }

    /// Whether the logs should stay off the disk, since most will be flushed before they are synced.
    fn should_hold(&self, cache: PageCache) -> bool {
        self.schedule.lock().defers && cache.dirty < cache.most_dirty / 2
    }

    /// Whether the load has lasted into a checkpoint, on a disk that will not miss the space.
    fn should_book(&self) -> bool {
        let logs = self.shared.logs.dirty_shards() as u64;
        logs >= MANY_LOGS
            && self.schedule.lock().was_busy
            && self.shared.space.level().spare().bytes / 4 > logs * BOOK_BYTES.start()
    }

    /// Sends up to `room` bytes that need wait no longer, and says how many.
    fn send_ripe(&self, log: &mut Unsent, room: u64) -> u64 {
        let (start, end) = (log.range.start, log.range.end);
        let ripe = if log.is_growing { end - end % SEND_BYTES } else { end }.min(start + room);
        while log.range.start < ripe {
            let end = ripe.min(log.range.start + STEP_BYTES);
            if let Err(error) = self.shared.logs.send(log, end) {
                tracing::warn!(%error, "the next checkpoint will write this log again");
                break;
            }
        }
        log.range.start - start
    }
}
