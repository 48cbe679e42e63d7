//! Finds keys in a log. Reads build it, a slice at a time; a shard that nobody reads has none.
//!
//! A hash table serves point reads. The order that scans need costs several times more to keep, so
//! only scans pay for it.

use std::ops::Range;

use hashbrown::HashTable;

use super::deletes::Deletes;
use super::expiry::LogFloors;
use super::gaps::Gaps;
use super::log::{Log, Place};
use super::order::Order;
use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::table::{Direction, Edge, key_hash};

/// Operations indexed under one hold of the memtable's lock.
pub(super) const SLICE: usize = 256;

#[derive(Default)]
pub(super) struct Index {
    /// Every entry up to this is indexed.
    through: Seq,
    /// Where indexing goes on.
    next: Place,
    /// Distinct keys, numbered as they first appear.
    keys: Vec<Key>,
    /// Each key's hash and number.
    by_hash: HashTable<(u32, u32)>,
    order: Order,
    /// The earlier versions of keys that have any, oldest first.
    histories: Vec<Vec<Place>>,
    history_bytes: usize,
    pub deletes: Deletes,
    pub floors: LogFloors,
    pub gaps: Gaps,
}

/// What a read needs of the index.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Points,
    /// What a scan needs, with the first so many keys in order.
    Order(u32),
}

struct Key {
    newest: Place,
    /// Its place in `histories`, or too high for one.
    history: u32,
}

/// The table takes its bucket from the low bits, and its tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Index {
    pub fn memory(&self) -> usize {
        size_of::<Self>()
            + self.keys.capacity() * size_of::<Key>()
            + self.by_hash.allocation_size()
            + self.order.memory()
            + self.histories.capacity() * size_of::<Vec<Place>>()
            + self.history_bytes
            + self.deletes.memory()
            + self.floors.memory()
    }

    /// Whether it has what `need` asks for, as of `at`.
    pub fn is_ready(&self, at: Seq, need: Need) -> bool {
        self.through >= at
            && match need {
                Need::Points => true,
                Need::Order(keys) => {
                    self.unordered().start >= keys.min(self.unordered().end)
                        && self.gaps.is_ready(at)
                }
            }
    }

    /// Does one slice of the work that [`is_ready`](Self::is_ready) waits for. The log must have
    /// every entry up to `at`.
    pub fn catch_up(&mut self, log: &Log, at: Seq, need: Need) {
        if self.through < at {
            self.add_ops(log, at);
        }
        if let Need::Order(keys) = need {
            for _ in self.unordered().take_while(|&id| id < keys).take(SLICE) {
                self.order.push(|id| log.key(self.keys[id as usize].newest));
            }
            self.gaps.catch_up(log, at);
        }
    }

    /// The numbers of the keys that [`from`](Self::from) does not know yet.
    pub fn unordered(&self) -> Range<u32> {
        self.order.len() as u32..self.keys.len() as u32
    }

    fn add_ops(&mut self, log: &Log, at: Seq) {
        for (count, logged) in log.ops(self.next).take_while(|it| it.moment.seq <= at).enumerate() {
            if count == SLICE {
                return;
            }
            match logged.op {
                LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => {
                    self.add_version(log, key, logged.place);
                }
                LoggedOp::DeleteRange { start, end, before_seq } => {
                    self.deletes.push(logged.moment, start, end, before_seq);
                }
                LoggedOp::Expire { pattern, before_seq } => {
                    self.floors.push(pattern, before_seq, logged.moment.seq);
                }
                LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => {}
            }
            self.next = logged.next;
        }
        self.through = at;
    }

    fn add_version(&mut self, log: &Log, key: &[u8], place: Place) {
        let hash = key_hash(key);
        let Some(id) = self.find(log, key, hash) else {
            let slot = (hash as u32, self.keys.len() as u32);
            self.by_hash.insert_unique(spread(slot.0), slot, |slot| spread(slot.0));
            return self.keys.push(Key { newest: place, history: u32::MAX });
        };
        let key = &mut self.keys[id as usize];
        if key.history == u32::MAX {
            key.history = self.histories.len() as u32;
            self.histories.push(Vec::new());
        }
        let history = &mut self.histories[key.history as usize];
        let capacity = history.capacity();
        history.push(std::mem::replace(&mut key.newest, place));
        self.history_bytes += (history.capacity() - capacity) * size_of::<Place>();
    }

    /// The number of `key`, whose [`key_hash`] is `hash`.
    pub fn find(&self, log: &Log, key: &[u8], hash: u64) -> Option<u32> {
        let hash = hash as u32;
        let is_it = |slot: &(u32, u32)| slot.0 == hash && self.key(log, slot.1) == key;
        self.by_hash.find(spread(hash), is_it).map(|slot| slot.1)
    }

    pub fn key<'a>(&self, log: &'a Log, id: u32) -> &'a [u8] {
        log.key(self.keys[id as usize].newest)
    }

    /// The last put or delete of key `id` as of `at`.
    pub fn version(&self, log: &Log, id: u32, at: Seq) -> Option<Place> {
        let key = &self.keys[id as usize];
        let is_visible = |place: &Place| log.record(*place).0.seq <= at;
        Some(key.newest).filter(is_visible).or_else(|| {
            let history = self.histories.get(key.history as usize)?;
            history[..history.partition_point(is_visible)].last().copied()
        })
    }

    /// The numbers of the keys beyond `edge`, in `direction`.
    pub fn from(&self, log: &Log, edge: &Edge, direction: Direction) -> impl Iterator<Item = u32> {
        self.order.from(edge, direction, |id| self.key(log, id))
    }
}
