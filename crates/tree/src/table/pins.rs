//! Blocks that stay with their table, outside the cache's eviction but inside its budget.
//!
//! A point read passes through every run of its shard, and each visit to the cache writes to lines
//! that other cores want. Top blocks, directories and small tables' filters are most of those visits,
//! so they are kept where reading them writes nothing. Once their share of the budget is used up,
//! further ones go through the cache like any other block.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use xorf::Xor8;

use super::Sieve;
use super::directory::Directory;
use super::parts::{Part, Top};
use crate::prefetch::prefetch;

/// Only a table with at most this many partitions keeps its filters.
const SMALL_TABLE: usize = 16;

/// The most partitions whose slots are prefetched.
const FEW: usize = 4;

/// One table's pinned blocks, shared by the clones of its `TableMeta` and freed with the last.
#[derive(Clone, Default)]
pub struct Pins(Arc<Slots>);

#[derive(Default)]
struct Slots {
    table: OnceLock<Pinned<Table>>,
    directory: OnceLock<Pinned<Directory>>,
    sieve: OnceLock<Pinned<Box<Sieve>>>,
    /// See [`Run::detours`](crate::tree::Run::detours).
    detours: AtomicU64,
    /// See [`Cache::way_to`](super::Cache::way_to). It is 0 for a table that another process wrote.
    young_until: AtomicU64,
}

struct Table {
    top: Arc<Top>,
    filters: Box<[OnceLock<Pinned<Arc<Xor8>>>]>,
}

struct Pinned<T> {
    value: T,
    bytes: u64,
    used: Arc<AtomicU64>,
}

/// The share of the budget that pins may take.
pub(super) struct Allowance {
    most: u64,
    used: Arc<AtomicU64>,
}

impl Allowance {
    pub fn new(most: u64) -> Self {
        Self { most, used: Arc::default() }
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub fn left(&self) -> u64 {
        self.most.saturating_sub(self.used())
    }

    fn pin<T>(&self, slot: &OnceLock<Pinned<T>>, bytes: u64, value: impl FnOnce() -> T) {
        if self.used() + bytes <= self.most {
            self.used.fetch_add(bytes, Relaxed);
            drop(slot.set(Pinned { value: value(), bytes, used: self.used.clone() }));
        }
    }
}

impl<T> Drop for Pinned<T> {
    fn drop(&mut self) {
        self.used.fetch_sub(self.bytes, Relaxed);
    }
}

impl Pins {
    pub(super) fn prefetch(&self) {
        prefetch(&*self.0);
    }

    /// Prefetches the top block and the first filters' slots. It follows `prefetch`.
    pub fn prefetch_top(&self) {
        if let Some(Pinned { value: Table { top, filters }, .. }) = self.0.table.get() {
            prefetch(&**top);
            prefetch(&filters[..filters.len().min(FEW)]);
        }
    }

    /// Prefetches where a search starts, and follows `prefetch_top`. Most tables have one partition,
    /// so it takes the first one's filter.
    pub fn prefetch_guides(&self) {
        self.top().inspect(|top| top.partitions.prefetch());
        self.filter(0).inspect(|&filter| prefetch(&**filter));
    }

    /// Prefetches an `owner`'s entry. It follows `prefetch`.
    pub fn prefetch_entry(&self, owner: u64) {
        self.directory().inspect(|directory| directory.0.prefetch(owner));
    }

    pub(crate) fn top(&self) -> Option<&Arc<Top>> {
        Some(&self.0.table.get()?.value.top)
    }

    pub(super) fn directory(&self) -> Option<&Directory> {
        Some(&self.0.directory.get()?.value)
    }

    pub(super) fn filter(&self, partition: usize) -> Option<&Arc<Xor8>> {
        Some(&self.0.table.get()?.value.filters.get(partition)?.get()?.value)
    }

    pub(super) fn young_until(&self) -> &AtomicU64 {
        &self.0.young_until
    }

    pub(crate) fn detours(&self) -> &AtomicU64 {
        &self.0.detours
    }

    /// What its writer left, if anything.
    pub fn sieve(&self) -> Option<&Sieve> {
        Some(&self.0.sieve.get()?.value)
    }

    pub(super) fn offer_sieve(&self, sieve: Sieve, allowance: &Allowance) {
        allowance.pin(&self.0.sieve, sieve.memory(), || Box::new(sieve));
    }

    pub(super) fn offer_top(&self, top: &Arc<Top>, allowance: &Allowance) {
        let filters = Some(top.partitions.len()).filter(|&it| it <= SMALL_TABLE).unwrap_or(0);
        let slots = filters * size_of::<OnceLock<Pinned<Arc<Xor8>>>>();
        allowance.pin(&self.0.table, top.clone().into_cached().memory() + slots as u64, || Table {
            top: top.clone(),
            filters: (0..filters).map(|_| OnceLock::new()).collect(),
        });
    }

    pub(super) fn offer_directory(&self, directory: &Directory, allowance: &Allowance) {
        let bytes = directory.clone().into_cached().memory();
        allowance.pin(&self.0.directory, bytes, || directory.clone());
    }

    pub(super) fn offer_filter(&self, partition: usize, filter: &Arc<Xor8>, allowance: &Allowance) {
        if let Some(slot) = self.0.table.get().and_then(|table| table.value.filters.get(partition))
        {
            allowance.pin(slot, filter.clone().into_cached().memory(), || filter.clone());
        }
    }
}

/// What happens to be in memory is no part of what a table is.
impl PartialEq for Pins {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Pins {}

impl fmt::Debug for Pins {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}
