//! What can be done for a log's bytes while they wait in the page cache for a checkpoint. None of
//! it makes anything durable. `checkpoint::dirty` decides when.

use std::ops::Range;
use std::sync::Arc;

use super::{OpenLog, ShardLogs};
use crate::disk::Handle;
use crate::format::Name;
use crate::{Result, Seq, ShardId};

/// The bytes of a log file that have yet to be sent to the disk.
pub(crate) struct Unsent {
    shard: ShardId,
    first_seq: Seq,
    handle: Arc<Handle>,
    pub range: Range<u64>,
    /// The file still takes appends.
    pub is_growing: bool,
    /// The size that space is booked for.
    pub booked: u64,
    /// See [`ShardLogs::keep_cached`].
    pub marked_at: u64,
}

impl ShardLogs {
    /// At most how many shards have unsent bytes.
    pub fn dirty_shards(&self) -> usize {
        self.dirty.lock().len()
    }

    /// The unsent bytes of the next of those shards. It gets another turn if it has any.
    pub fn next_dirty(&self) -> Vec<Unsent> {
        let Some(shard) = self.dirty.lock().pop_front() else { return Vec::new() };
        let mut log = self.slot(shard).log.lock();
        let describe = |open: &OpenLog| Unsent {
            shard,
            first_seq: open.first_seq,
            handle: open.handle.clone(),
            range: open.unsent.clone(),
            booked: open.booked,
            marked_at: open.marked_at,
            is_growing: log.tail.is_some_and(|tail| tail.first_seq == open.first_seq),
        };
        let files = log.handles.iter().filter(|open| !open.unsent.is_empty());
        let unsent: Vec<_> = files.map(describe).collect();
        log.is_dirty = !unsent.is_empty();
        if log.is_dirty {
            self.dirty.lock().push_back(shard);
        }
        unsent
    }

    /// Sends the bytes below `end` to the disk. That can take an error away from a sync, so it takes
    /// a turn like one. It opens nothing, since the file may be gone by now.
    pub fn send(&self, log: &mut Unsent, end: u64) -> Result<()> {
        let Unsent { shard, first_seq, ref handle, ref mut range, .. } = *log;
        let _turn = self.slot(shard).syncing.lock();
        handle.write_back(range.start..end).inspect_err(|_| self.release(shard, first_seq))?;
        range.start = end;
        self.note_sent(shard, first_seq, end);
        Ok(())
    }

    /// Marks a log's unsent pages as in use, now that the kernel has `scanned` so much.
    pub fn keep_cached(&self, log: &Unsent, scanned: u64) {
        if !log.range.is_empty() {
            log.handle.keep_cached(log.range.clone());
            self.if_open(log.shard, log.first_seq, |open| open.marked_at = scanned);
        }
    }

    /// Notes that a log file's bytes below `end` have gone to the disk.
    pub fn note_sent(&self, shard: ShardId, first_seq: Seq, end: u64) {
        self.narrow_unsent(shard, first_seq, end..u64::MAX);
    }

    pub(super) fn narrow_unsent(&self, shard: ShardId, first_seq: Seq, within: Range<u64>) {
        self.if_open(shard, first_seq, |open| {
            open.unsent = open.unsent.start.max(within.start)..open.unsent.end.min(within.end);
        });
    }

    pub(super) fn if_open(
        &self,
        shard: ShardId,
        first_seq: Seq,
        change: impl FnOnce(&mut OpenLog),
    ) {
        let mut log = self.slot(shard).log.lock();
        if let Some(open) = log.handles.iter_mut().find(|open| open.first_seq == first_seq) {
            change(open);
        }
    }

    /// Takes the space for a log to grow to `size`.
    pub fn book(&self, log: &Unsent, size: u64) {
        log.handle.book(size);
        self.if_open(log.shard, log.first_seq, |open| open.booked = size);
        self.note_booked(log.shard, log.first_seq);
    }

    /// Notes that a log file may have space booked.
    pub fn note_booked(&self, shard: ShardId, first_seq: Seq) {
        self.booked.lock().insert((shard, first_seq));
    }

    /// How many log files may have space booked.
    pub fn bookings(&self) -> usize {
        self.booked.lock().len()
    }

    /// Gives back what one log file has booked and not used. False if none had any.
    pub fn cancel_a_booking(&self) -> bool {
        let Some((shard, first_seq)) = self.booked.lock().pop_first() else { return false };
        self.if_open(shard, first_seq, |open| open.booked = 0);
        // Whatever else changes a log's length holds one of these.
        let slot = self.slot(shard);
        let _held = (slot.syncing.lock(), slot.log.lock());
        self.files.unbook(Name::Log { shard, first_seq });
        true
    }
}
