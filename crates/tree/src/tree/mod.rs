//! One shard's keys: its unflushed log in memory, over runs of tables on disk.
//!
//! Only the log has more than one version of a key, so a tree can be read as of any `seq` from its
//! last flush on. Nothing here schedules anything: `maintenance` decides when to flush and merge.

mod backlog;
mod cold;
mod copies;
mod cover;
mod deletes;
pub(crate) mod expiry;
mod flush;
mod forest;
mod gaps;
mod guides;
mod index;
mod intake;
mod latest;
mod loading;
mod log;
mod log_cursor;
mod logged;
mod memtable;
mod merge;
mod merged;
mod node;
mod numbers;
mod oldest;
mod order;
mod output;
mod pages;
mod patterns;
mod prefetch;
mod read;
mod recall;
mod run;
mod sample;
mod scan;
mod set;
mod sorted;
mod sums;
mod survey;
mod sweep;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};

pub use cold::ColdLog;
pub use deletes::Deletes;
pub use expiry::Expiry;
pub use expiry::LogFloors;
pub use forest::Forest;
pub use guides::Guides;
pub use intake::LogStart;
pub use loading::TOGETHER;
pub use merge::Merge;
pub(crate) use numbers::Inherited;
pub use numbers::{Learned, Numbers};
pub use oldest::{Found, Oldest};
pub use output::Output;
pub use pages::{LentItem, LentPage};
pub use prefetch::prefetch_reads;
pub use run::{Run, Totals};
pub use sample::Sample;
pub use set::TableSet;
pub use sums::Voucher;
pub use survey::{Survey, Unreviewed};

pub use crate::table::{TableMeta, verify_table};

use crate::prefetch::prefetch;
use crate::table::{Access, Step, Stop};
use crate::{Page, Result, Scan, Seq, ShardId, Versioned};
use memtable::Memtable;
use read::{Summary, View};

/// How far a read may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// As `Memory`, but it touches no file, so that not even a disk which hangs can hold it up.
    Cache,
    /// It must be quick: it neither waits for the disk nor indexes a long stretch of log.
    Memory,
    /// As `Memory`, but on a [ring](crate::ring) it is suspended for any small block.
    Ring,
    /// It may wait for the disk, but not for a large block.
    Light,
    /// It may take as long as it needs.
    Disk,
}

/// How a read ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    /// The answer.
    Found(T),
    /// Ask again with [`Reach::Disk`]. That need not leave the answer in memory.
    NeedsDisk,
    /// The tables now cover more than the `seq` asked for. Ask again at a later one.
    Gone,
}

/// One shard's keys. No lock in it is held for long, except by a load against a relocation.
pub struct Tree {
    shard: ShardId,
    state: RwLock<State>,
    /// Held while the cold log is read.
    loading: Mutex<()>,
    /// How often it has forgotten entries. What scans learned before that may no longer hold.
    rollbacks: AtomicU64,
    pages: pages::Pages,
}

/// What maintenance asks of a shard that it has had notice of.
#[derive(Clone, Copy)]
pub struct Status {
    /// Bytes of memory that a flush would free, counting a cold log as loaded.
    pub weight: u64,
    /// Whether anything was appended since the last survey.
    pub is_changed: bool,
}

struct State {
    tables: TableSet,
    /// Made when a read first needs it, so that an open makes none.
    summary: OnceLock<Option<Arc<Summary>>>,
    /// The tables hold everything up to this, and the log everything after.
    flushed: Seq,
    /// The start of the log, not yet read. The memtable is not indexed until it has been.
    cold: Option<ColdLog>,
    /// Replaced whenever entries leave it, so that a reader's copy only ever grows.
    memtable: Arc<RwLock<Memtable>>,
    /// Entries that found the memtable locked. Whoever uses it next moves them in.
    waiting: Mutex<Vec<u8>>,
    has_waiting: AtomicBool,
}

impl State {
    fn summary(&self) -> Option<Arc<Summary>> {
        self.summary.get_or_init(|| Summary::of(&self.tables)).clone()
    }

    /// The memtable, with every entry that was appended before this call.
    fn memtable(&self, forest: &Forest, shard: ShardId) -> &Arc<RwLock<Memtable>> {
        if self.has_waiting.load(Ordering::Acquire) {
            self.admit_waiting(&mut self.memtable.write(), forest, shard);
        }
        &self.memtable
    }

    fn admit_waiting(&self, memtable: &mut Memtable, forest: &Forest, shard: ShardId) {
        if self.has_waiting.load(Ordering::Acquire) {
            let mut waiting = self.waiting.lock();
            memtable.append(forest, shard, &std::mem::take(&mut *waiting));
            self.has_waiting.store(false, Ordering::Release);
        }
    }
}

impl Tree {
    /// A shard whose `tables` hold everything up to `flushed_seq`, and `cold_log` the rest.
    /// That is read on first use.
    pub fn new(
        shard: ShardId,
        tables: TableSet,
        flushed_seq: Seq,
        cold_log: Option<ColdLog>,
    ) -> Self {
        let state = State {
            tables,
            summary: OnceLock::new(),
            flushed: flushed_seq,
            cold: cold_log,
            memtable: Arc::default(),
            waiting: Mutex::default(),
            has_waiting: false.into(),
        };
        let (loading, rollbacks, pages) = Default::default();
        Self { shard, state: RwLock::new(state), loading, rollbacks, pages }
    }

    /// Adds whole log entries, with rising `seq`. It only copies them, and waits for no read: on a
    /// busy machine, a reader can lose its core while it holds the memtable.
    pub fn append(&self, forest: &Forest, entries: &[u8]) {
        let state = self.state.read();
        if let Some(mut memtable) = state.memtable.try_write() {
            state.admit_waiting(&mut memtable, forest, self.shard);
            return memtable.append(forest, self.shard, entries);
        }
        let mut waiting = state.waiting.lock();
        waiting.extend_from_slice(entries);
        if !state.has_waiting.swap(true, Ordering::AcqRel) {
            forest.notice(self.shard);
        }
    }

    /// Prefetches what [`append`](Self::append) needs after the tree itself.
    pub fn prefetch_memtable(&self) {
        prefetch(&*self.state.read().memtable);
    }

    /// Prefetches what an append of `len` bytes needs after the memtable.
    pub fn prefetch_end(&self, len: usize) {
        if let Some(memtable) = self.state.read().memtable.try_read() {
            memtable.log.prefetch_end(len);
        }
    }

    /// Forgets appended entries above `last_seq`.
    pub fn truncate(&self, forest: &Forest, last_seq: Seq) {
        let mut state = self.state.write();
        let kept = state.memtable(forest, self.shard).read().up_to(last_seq);
        if let Some(kept) = kept {
            state.memtable = kept.share(forest, self.shard);
            self.rollbacks.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Says that the same cold bytes now lie elsewhere. It waits for a load in progress.
    pub fn relocate(&self, cold_log: Option<ColdLog>) {
        let _loading = self.loading.lock();
        let mut state = self.state.write();
        if state.cold.is_some() {
            let voucher = state.cold.take().and_then(|cold| cold.voucher);
            state.cold = cold_log.and_then(|cold| cold.vouched_by(voucher).split(state.flushed).1);
        }
    }

    /// The value of `key` as of `at`.
    pub fn get(
        &self,
        forest: &Forest,
        key: &[u8],
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<Option<Versioned>>> {
        self.read(forest, at, reach, |view| view.get(key, at))
    }

    /// A page of `scan` as of `at`.
    pub fn scan(
        &self,
        forest: &Forest,
        scan: &Scan,
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<Page>> {
        let rollbacks = self.rollbacks.load(Ordering::Relaxed);
        self.read(forest, at, reach, |view| view.scan(scan, at, rollbacks))
    }

    /// The tables, and the `seq` up to which they hold everything.
    pub fn tables(&self) -> (TableSet, Seq) {
        let state = self.state.read();
        (state.tables.clone(), state.flushed)
    }

    /// What the tree holds now.
    pub fn status(&self, forest: &Forest) -> Status {
        let state = self.state.read();
        let memtable = state.memtable(forest, self.shard).read();
        let cold = state.cold.as_ref().map_or(0, |cold| cold.bytes);
        Status { weight: cold + memtable.weight(), is_changed: memtable.is_changed }
    }

    /// Replaces the tables, and forgets the log up to `flushed`, which they must hold.
    pub fn install(&self, forest: &Forest, tables: TableSet, flushed: Seq) {
        let mut state = self.state.write();
        let _freed_unlocked = (flushed > state.flushed).then(|| {
            state.cold = state.cold.take().and_then(|cold| cold.split(flushed).1);
            let rest = state.memtable.write().after(flushed).share(forest, self.shard);
            std::mem::replace(&mut state.memtable, rest)
        });
        forest.count_tables(tables.bytes(), state.tables.bytes());
        let _old_tables = std::mem::replace(&mut state.tables, tables);
        (state.flushed, state.summary) = (flushed, OnceLock::new());
        drop(state);
    }

    fn read<T>(
        &self,
        forest: &Forest,
        at: Seq,
        reach: Reach,
        read: impl Fn(&View<'_>) -> Step<T>,
    ) -> Result<Lookup<T>> {
        let access = match reach {
            Reach::Cache => Access::Cache,
            Reach::Memory => Access::Memory,
            Reach::Ring => Access::Ring,
            Reach::Light => Access::Light,
            Reach::Disk => Access::Disk,
        };
        loop {
            let (borrowed, _turn) = self.load_or_borrow(forest, access)?.unzip();
            let view = borrowed.map_or_else(|| self.view(forest, access), |view| Ok(Some(view)))?;
            let Some(view) = view else { return Ok(Lookup::NeedsDisk) };
            if at < view.flushed {
                return Ok(Lookup::Gone);
            }
            match read(&view) {
                Ok(found) => return Ok(Lookup::Found(found)),
                Err(Stop::NeedsDisk) => return Ok(Lookup::NeedsDisk),
                // A merge may have replaced the table, and a checkpoint removed its file.
                Err(Stop::Failed(_)) if view.tables.has_more_than(&self.tables().0) => {}
                Err(Stop::Failed(error)) => return Err(*error),
            }
        }
    }

    /// The tree as it is now, or `None` if the log is cold and `access` forbids reading it.
    fn view<'a>(&self, forest: &'a Forest, access: Access) -> Result<Option<View<'a>>> {
        if !matches!(access, Access::Cache | Access::Memory) {
            forest.rebalance();
        }
        loop {
            let state = self.state.read();
            if state.cold.is_none() {
                return Ok(Some(View {
                    forest,
                    reader: forest.reader(self.shard, access),
                    tables: state.tables.clone(),
                    summary: state.summary(),
                    flushed: state.flushed,
                    memtable: state.memtable(forest, self.shard).clone(),
                }));
            }
            drop(state);
            if access.is_quick() {
                return Ok(None);
            }
            self.load(forest)?;
        }
    }

    /// As [`view`](Self::view), for work that reads each block once.
    fn bulk_view<'a>(&self, forest: &'a Forest) -> Result<View<'a>> {
        Ok(self.view(forest, Access::Once)?.expect("it may use the disk"))
    }
}
