//! The one cache of blocks, for every table of every shard.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use foldhash::fast::FixedState;
use foldhash::quality;
use parking_lot::ReentrantMutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

use super::doorkeeper::Doorkeeper;
use super::frame::Location;
use super::parts::{Cached, Part};
use super::pins::Allowance;
use super::sieve::Sieves;
use super::{Excerpt, TableMeta};
use crate::disk::Way;

/// The share of the cache for what has been used twice. A new block or excerpt must last in the rest
/// until its conversation is read again, which takes seconds.
const PROVEN_SHARE: f64 = 0.7;

/// A table's identity and a block's offset, or the tag of an excerpt's scan.
type Key = (u64, u64);

/// Blocks and excerpts of all shards, within one budget.
pub struct Cache {
    blocks: quick_cache::sync::Cache<Key, Cached, ByMemory, FixedState>,
    capacity: AtomicU64,
    doorkeeper: Doorkeeper,
    pub(super) pins: Allowance,
    pub(crate) sieves: Sieves,
    /// Blocks that reads had to fetch from a file.
    pub misses: AtomicU64,
    /// Threads that are waiting for a block from a file.
    pub waiting: AtomicU32,
    /// Whether rings fetch all but young tables' blocks past the kernel's cache.
    pub(crate) is_direct: AtomicBool,
    /// Bytes in the tables that this process has written.
    written: AtomicU64,
    /// Whether the tables are many times what it and the kernel could cache.
    pub(crate) is_outgrown: AtomicBool,
    /// Held by the one thread whose scan has large blocks.
    pub(super) large_turn: ReentrantMutex<()>,
}

/// How much a new item deserves to stay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It leads reads to data, so a flood of data must not wash it out.
    Guide,
    /// It stays only if it is read again.
    Data,
    /// The same, and in a store that has outgrown its memory it enters only then.
    History,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Key, Cached> for ByMemory {
    fn weight(&self, _: &Key, block: &Cached) -> u64 {
        block.memory()
    }
}

fn key(table: &TableMeta, location: Location) -> Key {
    (table.identity(), location.offset)
}

impl Cache {
    /// A cache of `capacity` bytes.
    pub fn new(capacity: u64) -> Self {
        // A block that is larger than one of the cache's shards is never kept.
        let options = OptionsBuilder::new()
            .shards((capacity >> 19).clamp(1, 256) as usize)
            .estimated_items_capacity((capacity >> 12).clamp(16, 1 << 24) as usize)
            .hot_allocation(PROVEN_SHARE)
            .weight_capacity(capacity)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let blocks = quick_cache::sync::Cache::with_options(options, ByMemory, hasher, lifecycle);
        Self {
            blocks,
            capacity: capacity.into(),
            doorkeeper: Doorkeeper::new(capacity),
            pins: Allowance::new(capacity / 4),
            sieves: Sieves::new(capacity / 16),
            misses: 0.into(),
            waiting: 0.into(),
            is_direct: false.into(),
            written: 0.into(),
            is_outgrown: false.into(),
            large_turn: Default::default(),
        }
    }

    pub(super) fn get<P: Part>(&self, table: &TableMeta, location: Location) -> Option<P> {
        P::from_cached(self.blocks.get(&key(table, location))?)
    }

    pub(crate) fn is_outgrown(&self) -> bool {
        self.is_outgrown.load(Ordering::Relaxed)
    }

    /// Notes a `table` that was just written through a kernel's cache of `room` bytes.
    pub(crate) fn note_written(&self, table: &TableMeta, room: u64) {
        let before = self.written.fetch_add(table.size, Ordering::Relaxed);
        table.pins.young_until().store(before.saturating_add(room), Ordering::Relaxed);
    }

    /// How a ring reads `table`. It is young until it and the later tables would fill the kernel's
    /// cache. Those have the latest messages, and many of their blocks are still there.
    pub(crate) fn way_to(&self, table: &TableMeta) -> Way {
        let is_young = || {
            self.written.load(Ordering::Relaxed) < table.pins.young_until().load(Ordering::Relaxed)
        };
        if self.is_direct.load(Ordering::Relaxed) && !is_young() {
            Way::Direct
        } else {
            Way::Buffered
        }
    }

    /// Whether guides that nobody has asked for would leave room for those that reads do ask for.
    pub(crate) fn has_room_for_pins(&self) -> bool {
        self.pins.left() > self.pins.used() / 4
    }

    /// Counts a block that was just fetched, and says whether to keep it.
    pub(super) fn admits(&self, table: &TableMeta, location: Location, rank: Rank) -> bool {
        self.misses.fetch_add(1, Ordering::Relaxed);
        let hash = || quality::FixedState::default().hash_one(key(table, location));
        rank != Rank::History || !self.is_outgrown() || self.doorkeeper.admits(hash())
    }

    /// Keeps one that it has admitted.
    pub(super) fn insert(
        &self,
        table: &TableMeta,
        location: Location,
        part: impl Part,
        rank: Rank,
    ) {
        let key = key(table, location);
        self.blocks.insert(key, part.into_cached());
        if rank == Rank::Guide {
            // The cache soon drops what is not used a second time.
            self.blocks.get(&key);
        }
    }

    /// The excerpt of the scan that has this `tag`, a cryptographic hash.
    pub fn excerpt(&self, tag: [u64; 2]) -> Option<Arc<Excerpt>> {
        let Cached::Excerpt(excerpt) = self.blocks.get(&Key::from(tag))? else { return None };
        Some(excerpt)
    }

    /// Keeps `excerpt` for the next scan with that tag.
    pub fn keep_excerpt(&self, tag: [u64; 2], excerpt: Arc<Excerpt>) {
        self.blocks.insert(tag.into(), Cached::Excerpt(excerpt));
    }

    /// Bytes in use.
    pub fn memory(&self) -> u64 {
        self.blocks.weight() + self.pinned()
    }

    fn pinned(&self) -> u64 {
        self.pins.used() + self.sieves.allowance.used()
    }

    /// Evicts down to `capacity`, or allows growth up to it, unless it is within `slack` already.
    pub fn resize(&self, capacity: u64, slack: u64) {
        let capacity = capacity.saturating_sub(self.pinned());
        if self.capacity.load(Ordering::Relaxed).abs_diff(capacity) > slack {
            self.capacity.store(capacity, Ordering::Relaxed);
            self.blocks.set_capacity(capacity);
        }
    }
}
