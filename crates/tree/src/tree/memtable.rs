//! A shard's unflushed log with its index, charged to the memory budget.
//!
//! A read indexes whatever it needs. While any shard of the store is being read, appends keep every
//! shard's index close to its log's end, so that is little even where no read has been before. They
//! keep the keys in order only while some shard is being scanned, and only the older ones while scans
//! can [sift](super::backlog) the rest.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::Forest;
use super::backlog::lane_of;
use super::forest::Charge;
use super::gaps::Gap;
use super::index::{Index, Need, SLICE, Sifting};
use super::log::Log;
use super::numbers;
use super::order::GROUP;
use super::read::View;
use super::sums::Summing;
use crate::table::{Access, Step, Stop};
use crate::{Seq, ShardId};

/// The slices that a read may index when it must be quick: a few hundred microseconds of work.
const QUICK_SLICES: usize = 16;

/// The slices that a scan of a crowded lane puts in order, before it sifts the rest.
const CROWDED_SLICES: usize = 2;

/// Appends index their operations once they have this many. With more, a copy that took over the
/// reads of thousands of shards would have a group to put in order in each.
const LAG: usize = if cfg!(test) { 8 } else { GROUP };

/// What a range delete takes once a read has indexed it, and a flush sorts it too. That is many
/// times its size in the log, so it is charged from the start.
const RANGE_DELETE_BYTES: usize = 1536;

#[derive(Default)]
pub(super) struct Memtable {
    pub log: Log,
    /// Whether anything was appended since the last survey. Maintenance is told when this is set.
    pub is_changed: bool,
    index: Option<Box<Index>>,
    /// `None` if no append has needed them.
    pub numbers: Option<Box<numbers::Logged>>,
    /// `None` if no checkpoint has needed it.
    pub summing: Mutex<Option<Summing>>,
    /// Operations appended since an append last had its turn to index.
    lag: usize,
    /// That turn did not reach the log's end, so the next will take a whole slice too.
    is_far_behind: bool,
    /// What will take its place once it is flushed up to that `seq`. It may lack the last entries.
    successor: Option<(Seq, Box<Memtable>)>,
    charge: Charge,
}

impl Memtable {
    /// Bytes that a flush would free.
    pub fn weight(&self) -> u64 {
        if self.log.last_seq() == 0 { 0 } else { self.charge.bytes() }
    }

    pub fn append(&mut self, forest: &Forest, shard: ShardId, entries: &[u8]) {
        let (before, ranges) = (self.log.memory(), self.log.range_deletes());
        self.lag += self.log.append(entries, forest.is_pooled);
        let reserved = (self.log.range_deletes() - ranges) * RANGE_DELETE_BYTES;
        if self.log.memory() != before || reserved > 0 {
            forest.add_growth((self.log.memory().saturating_sub(before) + reserved) as u64);
            self.recharge(forest, shard);
        }
        let turn = if self.is_far_behind { SLICE / 2 } else { LAG };
        if self.lag >= turn && forest.is_being_read() {
            // Twice as many as came, so that an index which is far behind gains on its log.
            let slices = (2 * self.lag / SLICE).max(1);
            let need = match (forest.is_being_scanned(), forest.is_being_sifted()) {
                (true, _) => Need::Upkeep,
                (false, true) => Need::Trim,
                (false, false) => Need::Key,
            };
            self.is_far_behind = !self.catch_up(forest, shard, (self.log.last_seq(), need), slices);
        }
        self.lag %= turn;
        if !std::mem::replace(&mut self.is_changed, true) {
            forest.notice(shard);
        }
    }

    /// A log that was read from the disk, ready for gets.
    pub fn loaded(log: Log) -> Self {
        let mut loaded = Self { log, ..Self::default() };
        loaded.list();
        loaded
    }

    /// Readies all of a log that is being loaded for gets.
    pub fn list(&mut self) {
        self.index.get_or_insert_default().list(&self.log);
    }

    /// Puts `earlier` before the first entry.
    pub fn prepend(&mut self, forest: &Forest, shard: ShardId, earlier: Memtable) {
        (self.index, self.numbers, self.summing) =
            (earlier.index, earlier.numbers, earlier.summing);
        let later = std::mem::replace(&mut self.log, earlier.log);
        self.log.extend(later);
        self.recharge(forest, shard);
    }

    /// The entries up to `last_seq`, or `None` if that is all of them.
    pub fn up_to(&self, last_seq: Seq) -> Option<Memtable> {
        let log = (self.log.last_seq() > last_seq).then(|| self.log.slice(0..=last_seq))?;
        Some(Memtable { log, is_changed: self.is_changed, ..Memtable::default() })
    }

    /// The entries after `flushed`. It is quick after [`prepare_successor`].
    pub fn after(&mut self, flushed: Seq) -> Memtable {
        let prepared = self.successor.take().filter(|(seq, _)| *seq == flushed);
        let mut rest = prepared.map_or_else(Memtable::default, |(_, rest)| *rest);
        rest.log.extend(self.log.slice(flushed.max(rest.log.last_seq()) + 1..=Seq::MAX));
        if let Some(gaps) = self.index().and_then(|index| index.gaps.after(flushed)) {
            rest.index.get_or_insert_default().gaps = gaps;
        }
        Memtable { is_changed: self.is_changed, ..rest }
    }

    pub fn share(mut self, forest: &Forest, shard: ShardId) -> Arc<RwLock<Memtable>> {
        self.recharge(forest, shard);
        forest.notice(shard);
        Arc::new(RwLock::new(self))
    }

    /// `None` if no read has needed one.
    pub fn index(&self) -> Option<&Index> {
        self.index.as_deref()
    }

    /// Remembers gaps that a scan found as of `at`.
    pub fn learn(&mut self, found: Vec<Gap>, at: Seq) {
        self.index.get_or_insert_default().gaps.learn(found, at);
    }

    fn is_ready(&self, at: Seq, need: Need) -> bool {
        self.index().map_or(self.log.last_seq() == 0, |index| index.is_ready(at, need))
    }

    /// Does up to so many `slices` of indexing, and says whether reads as of `at` can now be answered.
    fn catch_up(
        &mut self,
        forest: &Forest,
        shard: ShardId,
        (at, need): (Seq, Need),
        slices: usize,
    ) -> bool {
        let index = self.index.get_or_insert_default();
        let is_ready = (0..slices).any(|_| {
            index.catch_up(&self.log, at, need);
            index.is_ready(at, need)
        });
        self.recharge(forest, shard);
        is_ready
    }

    pub fn recharge(&mut self, forest: &Forest, shard: ShardId) {
        let index = self.index().map_or(0, Index::memory);
        let indexed = self.index().map_or(0, |index| index.deletes.memory());
        let reserved = (self.log.range_deletes() * RANGE_DELETE_BYTES).saturating_sub(indexed);
        let numbers = self.numbers.as_ref().map_or(0, |numbers| numbers.memory());
        self.charge.set(forest, shard, (self.log.memory() + index + numbers + reserved) as u64);
    }
}

/// Indexes the entries after `flushed` on the side, with a `pause` between slices. A busy shard has
/// many by the end of its flush, and otherwise its next read or commit would have to.
pub(super) fn prepare_successor(memtable: &RwLock<Memtable>, flushed: Seq, pause: impl Fn()) {
    let (mut rest, need) = (Box::<Memtable>::default(), memtable.read().index().map(Index::need));
    // The second round takes what came during the first.
    for _ in 0..2 {
        let more = memtable.read().log.slice(flushed.max(rest.log.last_seq()) + 1..=Seq::MAX);
        rest.log.extend(more);
        while let Some(need) = need.filter(|&need| !rest.is_ready(rest.log.last_seq(), need)) {
            rest.index.get_or_insert_default().catch_up(&rest.log, rest.log.last_seq(), need);
            pause();
        }
    }
    memtable.write().successor = Some((flushed, rest));
}

impl View<'_> {
    /// Locks the memtable once it can answer gets as of `at`.
    pub fn listed(&self, at: Seq) -> Step<RwLockReadGuard<'_, Memtable>> {
        let reader = (self.reader.shard, self.reader.access);
        ready(&self.memtable, self.forest, reader, (at, Need::Key))
    }

    /// Locks the memtable once it can answer a scan as of `at`, whose keys all begin with `prefix`.
    pub fn scannable(&self, prefix: &[u8], at: Seq) -> Step<RwLockReadGuard<'_, Memtable>> {
        let Some(lane) = lane_of(prefix) else {
            return self.indexed(at);
        };
        if self.reader.access != Access::Once {
            self.forest.note_sifting();
        }
        let memtable = self.listed(at)?;
        let at = at.min(memtable.log.last_seq());
        match memtable.index().map(|index| index.sifting(lane)) {
            None | Some(Sifting::Little) => Ok(memtable),
            Some(Sifting::Much) => {
                drop(memtable);
                let mut memtable = self.memtable.write();
                memtable.catch_up(
                    self.forest,
                    self.reader.shard,
                    (at, Need::Order),
                    CROWDED_SLICES,
                );
                Ok(RwLockWriteGuard::downgrade(memtable))
            }
            Some(Sifting::TooMuch) => {
                drop(memtable);
                self.indexed(at)
            }
        }
    }
}

/// Locks `memtable` once it can answer any read as of `at`.
pub(super) fn indexed<'a>(
    memtable: &'a RwLock<Memtable>,
    forest: &Forest,
    reader: (ShardId, Access),
    at: Seq,
) -> Step<RwLockReadGuard<'a, Memtable>> {
    ready(memtable, forest, reader, (at, Need::Order))
}

/// The lock is handed on between slices, so that an append never waits for more than one.
pub(super) fn ready<'a>(
    memtable: &'a RwLock<Memtable>,
    forest: &Forest,
    (shard, access): (ShardId, Access),
    (at, need): (Seq, Need),
) -> Step<RwLockReadGuard<'a, Memtable>> {
    let guard = memtable.read();
    let at = at.min(guard.log.last_seq());
    if guard.is_ready(at, need) {
        return Ok(guard);
    }
    drop(guard);
    if access != Access::Once {
        forest.note_read();
        if need == Need::Order {
            forest.note_scan();
        }
    }
    let mut guard = memtable.write();
    for slice in 0..if access.is_quick() { QUICK_SLICES } else { usize::MAX } {
        if guard.catch_up(forest, shard, (at, need), 1) {
            return Ok(RwLockWriteGuard::downgrade(guard));
        }
        if slice < QUICK_SLICES {
            RwLockWriteGuard::bump(&mut guard);
        } else {
            // A fair half of a small node's core, for as long as this takes, would stall its commits.
            RwLockWriteGuard::unlocked_fair(&mut guard, std::thread::yield_now);
        }
    }
    Err(Stop::NeedsDisk)
}
