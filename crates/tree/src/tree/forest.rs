//! What all of a store's shards share: the files, the cache and the memory budget.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, ReentrantMutex};

use super::pages::Shelves;
use super::recall::Recall;
use crate::ShardId;
use crate::disk::Files;
use crate::format::Name;
use crate::table::{Access, Cache, Reader, TableMeta};

/// Each read has the logs kept indexed while they grow by this much more. So a few stray reads, as a
/// leader gets when its followers stall for a moment, do not make it index them all.
const GROWTH_PER_READ: u64 = 1 << 20;

/// Rings read past the kernel's cache once the tables are this many times the memory that is left
/// for it. Filling it then costs more than its hits save.
const BUFFERED_MULTIPLE: u64 = 8;

/// Kept pages may take one part in so many of the budget, while the logs leave that.
const PAGES_SHARE: u64 = 4;

/// Past this many times the budget too, a block that is read at random is hardly ever cached.
const OUTGROWN_MULTIPLE: u64 = 32;

/// What all of a store's shards share.
pub struct Forest {
    files: Arc<Files>,
    /// Whether its keys are those of [groups](shardroot_types::stored).
    pub(super) is_pooled: bool,
    memory: u64,
    /// The part of `memory` that is left unspent, for what the process takes uncounted.
    withheld: AtomicU64,
    /// The part that is held elsewhere, and comes out of the cache.
    lent: AtomicU64,
    /// Bytes in all tables.
    tables: AtomicU64,
    /// The memory that is left for the kernel's cache.
    left: u64,
    cache: Cache,
    recall: Recall,
    shelves: Shelves,
    /// Bytes in all memtables. The cache has the rest of the budget.
    logs: Arc<AtomicU64>,
    /// Bytes that appends have ever added to them.
    growth: AtomicU64,
    /// The store counts as being read until `growth` reaches this.
    read_until: AtomicU64,
    /// The same for scans.
    scanned_until: AtomicU64,
    /// And for those that only sift.
    sifted_until: AtomicU64,
    /// Shards that have changed in a way that maintenance should hear of.
    notices: Mutex<BTreeSet<ShardId>>,
    /// Tables that no manifest will name, and that could not be removed.
    strays: Mutex<Vec<Name>>,
    /// Held by the read that has [borrowed](super::loading) a log. A simulation may run one inside another.
    pub(super) borrowing: ReentrantMutex<()>,
    pub(super) loaders: super::loading::Loaders,
}

/// One memtable's part of the budget, given back when it is dropped.
#[derive(Default)]
pub(super) struct Charge {
    account: Option<Arc<AtomicU64>>,
    bytes: u64,
}

impl Forest {
    /// Shares `memory` bytes between unflushed logs and cached blocks.
    pub fn new(files: Arc<Files>, memory: u64, is_pooled: bool) -> Arc<Self> {
        let cache = Cache::new(memory);
        let left = files.disk().memory().saturating_sub(memory);
        Arc::new(Self {
            files,
            is_pooled,
            memory,
            withheld: 0.into(),
            lent: 0.into(),
            tables: 0.into(),
            left,
            cache,
            recall: Recall::new(memory / 6),
            shelves: Shelves::new(memory / PAGES_SHARE),
            logs: Arc::default(),
            growth: 0.into(),
            read_until: 0.into(),
            scanned_until: 0.into(),
            sifted_until: 0.into(),
            notices: Mutex::default(),
            strays: Mutex::default(),
            borrowing: ReentrantMutex::default(),
            loaders: Default::default(),
        })
    }

    /// The budget.
    pub fn memory(&self) -> u64 {
        self.memory
    }

    /// Bytes of unflushed log in memory, with their indexes.
    pub fn log_memory(&self) -> u64 {
        self.logs.load(Ordering::Relaxed)
    }

    /// Whether the logs in memory are within what even an idle store flushes them down to.
    pub(super) fn has_room_for_logs(&self) -> bool {
        self.log_memory() <= (self.memory - self.withheld()) / 4 * 3
    }

    /// Bytes of cached blocks, and of what scans have learned.
    pub fn cache_memory(&self) -> u64 {
        self.cache.memory() + self.recall.memory() + self.shelves.memory()
    }

    /// How many blocks reads have fetched from tables because they were not cached.
    pub fn block_reads(&self) -> u64 {
        self.cache.misses.load(Ordering::Relaxed)
    }

    /// The bytes of the budget that are left unspent.
    pub fn withheld(&self) -> u64 {
        self.withheld.load(Ordering::Relaxed)
    }

    /// Takes effect at the next [`rebalance`](Self::rebalance).
    pub fn withhold(&self, bytes: u64) {
        self.withheld.store(bytes, Ordering::Relaxed);
    }

    /// Likewise.
    pub fn lend(&self, bytes: u64) {
        self.lent.store(bytes, Ordering::Relaxed);
    }

    /// The bytes that appends have ever added to the logs.
    pub fn log_growth(&self) -> u64 {
        self.growth.load(Ordering::Relaxed)
    }

    pub(super) fn add_growth(&self, bytes: u64) {
        self.growth.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Notes a read that a caller waits for.
    pub(super) fn note_read(&self) {
        self.stay_ready(&self.read_until, GROWTH_PER_READ);
    }

    /// Notes that such a read needs keys in order.
    pub(super) fn note_scan(&self) {
        self.stay_ready(&self.scanned_until, GROWTH_PER_READ);
    }

    /// Notes that such a read [sifts](super::backlog) the keys that are not.
    pub(super) fn note_sifting(&self) {
        self.stay_ready(&self.sifted_until, GROWTH_PER_READ);
    }

    /// Notes that many reads are to come.
    pub fn expect_reads(&self) {
        self.stay_ready(&self.read_until, self.memory);
        self.stay_ready(&self.scanned_until, self.memory);
    }

    fn stay_ready(&self, ready_until: &AtomicU64, more_growth: u64) {
        // Under many reads it changes seldom, since every core reads it.
        let now = self.log_growth().next_multiple_of(1 << 20);
        let known = ready_until.load(Ordering::Relaxed);
        let until = known.max(now).saturating_add(more_growth).min(now.saturating_add(self.memory));
        if until > known {
            ready_until.store(until, Ordering::Relaxed);
        }
    }

    /// Whether reads come often enough for appends to keep every log indexed. After the last, that
    /// lasts at most while the logs grow by the whole budget.
    pub(super) fn is_being_read(&self) -> bool {
        self.log_growth() < self.read_until.load(Ordering::Relaxed)
    }

    /// The same for scans, and for keeping every log's keys in order.
    pub(super) fn is_being_scanned(&self) -> bool {
        self.log_growth() < self.scanned_until.load(Ordering::Relaxed)
    }

    /// The same for scans that sift.
    pub(super) fn is_being_sifted(&self) -> bool {
        self.log_growth() < self.sifted_until.load(Ordering::Relaxed)
    }

    /// Notes that tables of so many bytes have come and gone.
    pub fn count_tables(&self, added: u64, removed: u64) {
        let change = added.wrapping_sub(removed);
        let tables = self.tables.fetch_add(change, Ordering::Relaxed).wrapping_add(change);
        let most_buffered = self.left.saturating_mul(BUFFERED_MULTIPLE);
        self.cache.is_direct.store(tables > most_buffered, Ordering::Relaxed);
        let most = most_buffered.max(self.memory.saturating_mul(OUTGROWN_MULTIPLE));
        self.cache.is_outgrown.store(tables > most, Ordering::Relaxed);
    }

    pub(super) fn note_written(&self, table: &TableMeta) {
        self.cache.note_written(table, self.left);
    }

    /// The store's files.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Gives the cache what the logs leave of the budget. It may evict, so `append` never calls it.
    pub fn rebalance(&self) {
        let slack = self.memory / 64;
        let taken = self.log_memory()
            + self.recall.memory()
            + self.withheld()
            + self.lent.load(Ordering::Relaxed);
        let left = self.memory.saturating_sub(taken + slack);
        let least = self.memory / 8;
        self.shelves.resize(left.saturating_sub(least).min(self.memory / PAGES_SHARE), slack);
        self.cache.resize(left.saturating_sub(self.shelves.memory()).max(least), slack);
    }

    /// The shards whose logs have changed size, or that have changed since their last review.
    pub fn take_notices(&self) -> BTreeSet<ShardId> {
        std::mem::take(&mut self.notices.lock())
    }

    pub(super) fn add_stray(&self, table: Name) {
        self.strays.lock().push(table);
    }

    /// The tables that failed work has left behind. The caller must see to their removal.
    pub fn take_strays(&self) -> Vec<Name> {
        std::mem::take(&mut self.strays.lock())
    }

    pub(super) fn recall(&self) -> &Recall {
        &self.recall
    }

    pub(super) fn shelves(&self) -> &Shelves {
        &self.shelves
    }

    pub(super) fn notice(&self, shard: ShardId) {
        self.notices.lock().insert(shard);
    }

    pub(super) fn reader(&self, shard: ShardId, access: Access) -> Reader<'_> {
        Reader { files: &self.files, cache: &self.cache, shard, access }
    }
}

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn set(&mut self, forest: &Forest, shard: ShardId, bytes: u64) {
        if bytes != self.bytes {
            let account = self.account.get_or_insert_with(|| forest.logs.clone());
            account.fetch_add(bytes.wrapping_sub(self.bytes), Ordering::Relaxed);
            self.bytes = bytes;
            forest.notice(shard);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(account) = &self.account {
            account.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}
