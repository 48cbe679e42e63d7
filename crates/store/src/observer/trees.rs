//! The shards that were read lately, each with its log in memory.
//!
//! A shard is loaded when it is read and caught up when it is read again, so commits to other
//! shards cost nothing here. A tree answers at any `seq`, so snapshots of many roots share it.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::view::{LogPlace, View};
use crate::catalog::ShardState;
use crate::disk::Files;
use crate::tree::{Forest, Lookup, Reach, TableSet, Tree};
use crate::{Read, Reads, Result, Seq, ShardId, read};

/// What a loaded shard takes beyond its log and the index over that.
const OVERHEAD: u64 = 1024;

/// A shard, how much its tables hold, and those tables.
#[derive(Clone, PartialEq, Eq)]
struct Key(ShardId, Seq, TableSet);

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.0, self.1, self.2.bytes()).hash(hasher);
    }
}

/// A loaded shard, with its weight when it was last caught up.
type Weighed = (Arc<Loaded>, u64);

pub(super) struct Trees {
    forest: Arc<Forest>,
    loaded: Mutex<Cache<Key, Weighed, ByWeight, FixedState>>,
    heaviest: u64,
}

struct Loaded {
    tree: Arc<Tree>,
    /// The `first_seq` of the last log file that the tree has, and how much of it.
    end: Mutex<(Seq, LogPlace)>,
}

#[derive(Clone)]
struct ByWeight;

impl Weighter<Key, Weighed> for ByWeight {
    fn weight(&self, _: &Key, &(_, weight): &Weighed) -> u64 {
        weight
    }
}

impl Trees {
    /// Logs may take half of `memory`. Cached blocks get what they leave.
    pub fn new(files: Arc<Files>, memory: u64) -> Self {
        let capacity = (memory / 2).max(4 * OVERHEAD);
        let loaded =
            Cache::with(capacity, ByWeight, FixedState::default(), DefaultLifecycle::default());
        Self {
            // Only an append or a move cares whose the keys are.
            forest: Forest::new(files, memory, false),
            loaded: Mutex::new(loaded),
            heaviest: capacity / 4 * 3,
        }
    }

    pub fn read(&self, view: &View, reads: &[Read]) -> Result<Reads> {
        let tree_of = |shard| Ok(self.load(view, shard)?.tree.clone());
        match read::answer(&self.forest, tree_of, reads, view.head(), (Reach::Disk, usize::MAX))? {
            Lookup::Found(found) => Ok(found),
            _ => unreachable!("the disk is in reach, and these trees' tables never change"),
        }
    }

    fn load(&self, view: &View, shard: ShardId) -> Result<Arc<Loaded>> {
        let state = view.catalog.shard(shard);
        let key = Key(shard, state.flushed_seq, state.tables.clone());
        // A log over the budget is kept all the same, or each page of a scan would read it anew.
        let weight = OVERHEAD + 2 * state.log_bytes();
        let weighed = |loaded: &Arc<Loaded>| (loaded.clone(), weight.min(self.heaviest));
        // It is entered before its log is read, so that threads which want it share that work.
        let mut cache = self.loaded.lock();
        let cached = cache.get(&key).map(|(loaded, _)| loaded.clone());
        let loaded = cached.unwrap_or_else(|| {
            let loaded = Arc::new(Loaded::new(shard, state));
            cache.insert(key.clone(), weighed(&loaded));
            loaded
        });
        drop(cache);
        if self.catch_up(&loaded, view, shard)? {
            self.loaded.lock().insert(key, weighed(&loaded));
        }
        Ok(loaded)
    }

    /// Gives the tree what it lacks of the shard's log, and says whether there was any.
    fn catch_up(&self, loaded: &Loaded, view: &View, shard: ShardId) -> Result<bool> {
        let mut end = loaded.end.lock();
        let mut grew = false;
        for log in &view.catalog.shard(shard).logs {
            let (first_seq, place) = *end;
            if (log.first_seq, log.len) > (first_seq, place.offset) {
                let start = if log.first_seq == first_seq {
                    place
                } else {
                    LogPlace { offset: 0, ..place }
                };
                loaded.tree.append(&self.forest, &view.read_log(shard, log, start)?);
                *end = (log.first_seq, LogPlace { offset: log.len, root: log.root });
                grew = true;
            }
        }
        Ok(grew)
    }
}

impl Loaded {
    fn new(shard: ShardId, state: &ShardState) -> Self {
        Self {
            tree: Tree::new(shard, state.tables.clone(), state.flushed_seq, None).into(),
            end: Mutex::new((0, LogPlace { offset: 0, root: state.flushed_root })),
        }
    }
}
