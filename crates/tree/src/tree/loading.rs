//! Brings a tree's cold log into memory: for good if there is room, or else for one read.
//!
//! A crash brings back every log that was flushed since the last checkpoint, which may be twice the
//! budget. If the disk has no room to flush them again, a read may have nowhere to keep one.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};

use super::forest::Charge;
use super::memtable::{Memtable, indexed};
use super::read::View;
use super::{ColdLog, Forest, LogStart, Tree};
use crate::table::Access;
use crate::{Result, Seq};

/// A view with a log of its own. Only one thread at a time has any.
pub(super) type Borrowed<'a> = (View<'a>, ReentrantMutexGuard<'a, ()>);

/// So many logs are loaded together.
pub const TOGETHER: usize = 16;
/// They have at most this share of the budget, and these bytes.
const TOGETHER_SHARE: u64 = 128;
const TOGETHER_BYTES: u64 = 16 << 20;
/// Fewer gain nothing, and one that hangs would hold up the others.
const FEWEST_TOGETHER: usize = 8;

/// Turns to load logs together. After a restart hundreds of threads want one.
#[derive(Default)]
pub(super) struct Loaders {
    /// A simulation may run one job inside another.
    turns: [ReentrantMutex<()>; 8],
    next: AtomicUsize,
}

impl Loaders {
    fn take(&self) -> ReentrantMutexGuard<'_, ()> {
        let wait = || self.turns[self.next.fetch_add(1, Relaxed) % self.turns.len()].lock();
        self.turns.iter().find_map(ReentrantMutex::try_lock).unwrap_or_else(wait)
    }
}

impl Tree {
    /// Bytes of log that have yet to be read.
    pub fn cold_bytes(&self) -> u64 {
        self.state.read().cold.as_ref().map_or(0, |cold| cold.bytes)
    }

    /// Keeps the `start` of its cold log, so that a load reads only the rest.
    pub fn begin_with(&self, forest: &Forest, mut start: LogStart) {
        if let Some(cold) = &mut self.state.write().cold {
            start.charge(forest, self.shard);
            cold.begun = Some(Mutex::new(Some(start)).into());
        }
    }

    /// Reads its log into memory, unless it is there.
    pub fn load(&self, forest: &Forest) -> Result<()> {
        let _loading = self.loading.lock();
        self.keep_cold(forest)
    }

    /// Loads the logs of those `trees` that the budget has room for, and that no other thread is
    /// loading. To hash many side by side takes a quarter of the time. What fails stays cold.
    /// It says false if there were too few to try.
    pub fn load_together<'t>(forest: &Forest, trees: impl IntoIterator<Item = &'t Tree>) -> bool {
        let most = (forest.memory() / TOGETHER_SHARE).min(TOGETHER_BYTES);
        let mut trees = Vec::from_iter(trees.into_iter().map(|it| (it.cold_bytes(), it)));
        trees.retain(|(bytes, _)| (1..=most).contains(bytes));
        // Chains of one length keep all the lanes busy.
        trees.sort_unstable_by_key(|&(bytes, tree)| (bytes, tree.shard));
        trees.dedup_by_key(|(_, tree)| tree.shard);
        if trees.len() < FEWEST_TOGETHER {
            return false;
        }
        let _turn = forest.loaders.take();
        let mut trees = trees.into_iter().peekable();
        while trees.peek().is_some() {
            let (mut some, mut total) = (Vec::new(), 0);
            while let Some((bytes, tree)) =
                trees.next_if(|it| some.len() < TOGETHER && total + it.0 <= most)
            {
                let Some(loading) = tree.loading.try_lock() else { continue };
                let state = tree.state.read();
                if let Some(cold) = state.cold.clone() {
                    some.push((tree, cold, loading));
                    total += bytes;
                }
            }
            let Some((first, ..)) = some.first() else { continue };
            // The logs, and their indexes.
            let mut room = Charge::default();
            room.set(forest, first.shard, 2 * total);
            if !forest.has_room_for_logs() {
                break;
            }
            let colds = Vec::from_iter(some.iter().map(|it| &it.1));
            let logs = LogStart::read_all(forest.files(), forest.is_pooled, &colds);
            for (log, (tree, ..)) in logs.into_iter().zip(&some) {
                log.into_iter().for_each(|log| tree.keep(forest, log.memtable));
            }
        }
        true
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
        Some(View { forest, reader, tables, summary: state.summary(), flushed, memtable })
    }

    /// The caller holds `loading`, as for [`read_cold`](Self::read_cold).
    fn keep_cold(&self, forest: &Forest) -> Result<()> {
        self.read_cold(forest)?.into_iter().for_each(|earlier| self.keep(forest, earlier));
        Ok(())
    }

    /// The caller has held `loading` since before it read the cold log.
    fn keep(&self, forest: &Forest, earlier: Memtable) {
        let mut state = self.state.write();
        if state.cold.take().is_some() {
            state.memtable.write().prepend(forest, self.shard, earlier);
        }
    }

    fn read_cold(&self, forest: &Forest) -> Result<Option<Memtable>> {
        let state = self.state.read();
        let (cold, after) = (state.cold.clone(), state.flushed);
        drop(state);
        let finish = |cold: &ColdLog| {
            (cold.begun.is_some() || cold.voucher.is_some()).then_some(())?;
            LogStart::read_all(forest.files(), forest.is_pooled, &[cold]).pop()?
        };
        let read = cold.map(|cold| match finish(&cold) {
            Some(whole) => Ok(whole.memtable),
            None => cold.read(forest, self.shard, after).map(Memtable::loaded),
        });
        // A flush may have ended meanwhile, and its files be gone.
        read.filter(|_| self.cold_bytes() > 0).transpose()
    }
}
