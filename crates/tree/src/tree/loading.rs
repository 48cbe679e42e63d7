//! Brings a tree's cold log into memory: for good if there is room, or else for one read.
//!
//! A crash brings back every log that was flushed since the last checkpoint, which may be twice the
//! budget. A read waits for no flush, so until those are done again it may have nowhere to keep one.

use parking_lot::ReentrantMutexGuard;

use super::forest::Charge;
use super::memtable::{Memtable, indexed};
use super::read::View;
use super::{Forest, Tree};
use crate::Result;
use crate::table::Access;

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
        let Some(mut memtable) = self.read_cold(forest)? else { return Ok(None) };
        let state = self.state.read();
        memtable.log.extend(state.memtable(forest, self.shard).read().log.slice(0..=u64::MAX));
        let (tables, flushed) = (state.tables.clone(), state.flushed);
        let (reader, memtable) =
            (forest.reader(self.shard, access), memtable.share(forest, self.shard));
        Ok(Some((View { forest, reader, tables, flushed, memtable }, turn)))
    }

    /// The caller holds `loading`, as for [`read_cold`](Self::read_cold).
    fn keep_cold(&self, forest: &Forest) -> Result<()> {
        if let Some(earlier) = self.read_cold(forest)? {
            let mut state = self.state.write();
            state.memtable.write().prepend(forest, self.shard, earlier);
            state.cold = None;
        }
        Ok(())
    }

    fn read_cold(&self, forest: &Forest) -> Result<Option<Memtable>> {
        let state = self.state.read();
        let (cold, after) = (state.cold.clone(), state.flushed);
        drop(state);
        cold.map(|cold| cold.read(forest.files(), self.shard, after).map(Memtable::loaded))
            .transpose()
    }
}
