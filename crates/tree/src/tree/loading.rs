//! Brings a tree's cold log into memory: for good if there is room, or else for one read.
//!
//! A crash brings back every log that was flushed since the last checkpoint, which may be twice the
//! budget. If the disk has no room to flush them again, a read may have nowhere to keep one.

use parking_lot::ReentrantMutexGuard;

use super::forest::Charge;
use super::memtable::{Memtable, indexed};
use super::read::View;
use super::{Forest, Tree};
use crate::table::Access;
use crate::{Result, Seq};

/// A view with a log of its own. Only one thread at a time has any.
pub(super) type Borrowed<'a> = (View<'a>, ReentrantMutexGuard<'a, ()>);

impl Tree {
    /// Bytes of log that have yet to be read.
    pub fn cold_bytes(&self) -> u64 {
        self.state.read().cold.as_ref().map_or(0, |cold| cold.bytes)
    }

    /// Reads its log into memory, unless it is there.
    pub fn load(&self, forest: &Forest) -> Result<()> {
        let _loading = self.loading.lock();
        self.keep_cold(forest)
    }

    /// Loads its log, and readies it for scans if the store is being read, with a `pause` between slices.
    pub fn warm(&self, forest: &Forest, pause: &dyn Fn()) -> Result<()> {
        let memtable = self.bulk_view(forest)?.memtable;
        let (quick, at) = ((self.shard, Access::Memory), memtable.read().log.last_seq());
        while forest.is_being_read() && indexed(&memtable, forest, quick, at).is_err() {
            pause();
        }
        Ok(())
    }

    /// Loads its log if the budget has room. Otherwise it gives a view that has it.
    pub(super) fn load_or_borrow<'a>(
        &self,
        forest: &'a Forest,
        access: Access,
    ) -> Result<Option<Borrowed<'a>>> {
        if access.is_quick() || self.cold_bytes() == 0 {
            return Ok(None);
        }
        let (_loading, mut room) = (self.loading.lock(), Charge::default());
        room.set(forest, self.shard, self.cold_bytes());
        if forest.has_room_for_logs() {
            return self.keep_cold(forest).map(|()| None);
        }
        drop(room);
        let turn = forest.borrowing.lock();
        let view = self.read_cold(forest)?.and_then(|cold| self.view_with(cold, forest, access));
        Ok(view.map(|view| (view, turn)))
    }

    /// A view for work that reads each block once, and leaves no log loaded that does not fit.
    pub(super) fn passing_view<'a>(
        &self,
        forest: &'a Forest,
    ) -> Result<(View<'a>, Option<ReentrantMutexGuard<'a, ()>>)> {
        let (borrowed, turn) = self.load_or_borrow(forest, Access::Once)?.unzip();
        Ok((borrowed.map_or_else(|| self.bulk_view(forest), Ok)?, turn))
    }

    /// A view for a flush up to `seq`. A cold log that the flush takes whole stays cold, so a
    /// failure leaves nothing in memory.
    pub(super) fn flush_view<'a>(&self, forest: &'a Forest, seq: Seq) -> Result<View<'a>> {
        let loading = self.loading.lock();
        match self.read_cold(forest)? {
            Some(cold) if cold.log.last_seq() <= seq => {
                if let Some(view) = self.view_with(cold, forest, Access::Once) {
                    return Ok(view);
                }
            }
            _ => {}
        }
        drop(loading);
        self.bulk_view(forest)
    }

    /// A view that has `memtable` for its cold log, unless a flush has taken that since it was read.
    fn view_with<'a>(
        &self,
        mut memtable: Memtable,
        forest: &'a Forest,
        access: Access,
    ) -> Option<View<'a>> {
        let state = self.state.read();
        state.cold.as_ref()?;
        memtable.log.extend(state.memtable(forest, self.shard).read().log.slice(0..=u64::MAX));
        let (tables, flushed) = (state.tables.clone(), state.flushed);
        let (reader, memtable) =
            (forest.reader(self.shard, access), memtable.share(forest, self.shard));
        Some(View { forest, reader, tables, flushed, memtable })
    }

    /// The caller holds `loading`, as for [`read_cold`](Self::read_cold).
    fn keep_cold(&self, forest: &Forest) -> Result<()> {
        if let Some(earlier) = self.read_cold(forest)? {
            let mut state = self.state.write();
            if state.cold.take().is_some() {
                state.memtable.write().prepend(forest, self.shard, earlier);
            }
        }
        Ok(())
    }

    fn read_cold(&self, forest: &Forest) -> Result<Option<Memtable>> {
        let state = self.state.read();
        let (cold, after) = (state.cold.clone(), state.flushed);
        drop(state);
        let read = cold.map(|cold| cold.read(forest, self.shard, after));
        // A flush may have ended meanwhile, and its files be gone.
        Ok(read.filter(|_| self.cold_bytes() > 0).transpose()?.map(Memtable::loaded))
    }
}
