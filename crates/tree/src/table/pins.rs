//! Blocks that stay with their table, outside the cache's eviction but inside its budget.
//!
//! A point read passes through every run of its shard, and each visit to the cache writes to lines
//! that other cores want. Top blocks and small tables' filters are most of those visits and few of
//! the bytes, so they are kept where reading them writes nothing. Index blocks join them while there
//! is room to spare. Once their share of the budget is used up, further ones go through the cache
//! like any other block.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use xorf::Xor8;

use super::block::Block;
use super::parts::{Part, Top};
use crate::prefetch::prefetch;

/// Only a table with at most this many partitions keeps its filters.
const SMALL_TABLE: usize = 16;

/// The most partitions whose slots are prefetched.
const FEW: usize = 4;

/// One table's pinned blocks, shared by the clones of its `TableMeta` and freed with the last.
#[derive(Clone, Default)]
pub struct Pins(Arc<OnceLock<Pinned<Table>>>);

struct Table {
    top: Arc<Top>,
    filters: Box<[OnceLock<Pinned<Arc<Xor8>>>]>,
    indexes: Box<[OnceLock<Pinned<Block>>]>,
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

    fn has_spare(&self) -> bool {
        self.used() < self.most / 2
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

    /// Prefetches the top block and the first partitions' slots. It follows `prefetch`.
    pub fn prefetch_top(&self) {
        if let Some(Pinned { value: Table { top, filters, indexes }, .. }) = self.0.get() {
            prefetch(&**top);
            prefetch(&filters[..filters.len().min(FEW)]);
            prefetch(&indexes[..indexes.len().min(FEW)]);
        }
    }

    /// Prefetches where a search starts, and follows `prefetch_top`. Most tables have one partition,
    /// so it takes the first one's filter.
    pub fn prefetch_guides(&self) {
        self.top().inspect(|top| top.partitions.prefetch());
        self.filter(0).inspect(|&filter| prefetch(&**filter));
    }

    pub(super) fn top(&self) -> Option<&Arc<Top>> {
        Some(&self.0.get()?.value.top)
    }

    pub(super) fn filter(&self, partition: usize) -> Option<&Arc<Xor8>> {
        Some(&self.0.get()?.value.filters.get(partition)?.get()?.value)
    }

    pub(super) fn index(&self, partition: usize) -> Option<&Block> {
        Some(&self.0.get()?.value.indexes.get(partition)?.get()?.value)
    }

    pub(super) fn offer_top(&self, top: &Arc<Top>, allowance: &Allowance) {
        let partitions = top.partitions.len();
        let filters = if partitions <= SMALL_TABLE { partitions } else { 0 };
        let indexes = if allowance.has_spare() { partitions } else { 0 };
        let slots = (filters + indexes) * size_of::<OnceLock<Pinned<Block>>>();
        allowance.pin(&self.0, top.clone().into_cached().memory() + slots as u64, || Table {
            top: top.clone(),
            filters: (0..filters).map(|_| OnceLock::new()).collect(),
            indexes: (0..indexes).map(|_| OnceLock::new()).collect(),
        });
    }

    pub(super) fn offer_index(&self, partition: usize, index: &Block, allowance: &Allowance) {
        let slot = self.0.get().and_then(|table| table.value.indexes.get(partition));
        if let Some(slot) = slot.filter(|_| allowance.has_spare()) {
            allowance.pin(slot, index.clone().into_cached().memory(), || index.clone());
        }
    }

    pub(super) fn offer_filter(&self, partition: usize, filter: &Arc<Xor8>, allowance: &Allowance) {
        if let Some(slot) = self.0.get().and_then(|table| table.value.filters.get(partition)) {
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
