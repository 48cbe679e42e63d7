//! Finds keys in a log, as of any `seq` in it.

use super::backlog::{Backlog, Group, Lane, lane_of};
use super::deletes::Deletes;
use super::expiry::LogFloors;
use super::gaps::Gaps;
use super::latest::{Hint, Latest};
use super::log::{Log, Logged, Place};
use super::order::{GROUP, Order};
use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::prefetch::prefetch;
use crate::table::{Direction, Span, key_hash};

/// Operations indexed under one hold of the memtable's lock.
pub(super) const SLICE: usize = 256;

/// Appends leave so many groups to the next scan. Put in order together, they share their cache misses.
const RIPE: usize = if cfg!(test) { 2 } else { 4 };
/// The groups that an append puts in order beside a longer backlog: one for its own, and two to gain.
/// A whole slice would slow the commits that have queued up during a restart.
const UPKEEP: usize = 3;

/// While scans only sift, appends leave so many groups in the backlog. Most keys are flushed before
/// they leave it, and to sift them takes a few microseconds.
const SIFTED: usize = if cfg!(test) { 4 } else { 256 };
/// So many keys of one lane are worth putting in order.
const CROWD: usize = if cfg!(test) { 40 } else { 320 };

#[derive(Default)]
pub(super) struct Index {
    /// Every entry up to this is indexed.
    through: Seq,
    /// Where indexing goes on.
    next: Place,
    /// The last puts and deletes, with their keys' hashes. They wait here until they make a whole
    /// group, since putting a few in order costs nearly as much.
    newest: Vec<(u32, Place)>,
    /// Each of their lanes.
    lanes: [Lane; GROUP],
    /// Of all before them, the newest version of each key, by its hash.
    latest: Latest,
    /// The last of those. A scan sifts them, or begins by putting them in order.
    backlog: Option<Box<Backlog>>,
    /// Of the others, the newest version of each key.
    pub order: Order,
    /// Each of those versions that is not its key's first, and the one before it, in the log's order.
    replaced: Vec<(Place, Place)>,
    pub deletes: Deletes,
    pub floors: LogFloors,
    pub gaps: Gaps,
}

/// What a read needs of an index.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Key,
    /// As for a key, and the backlog is kept short.
    Upkeep,
    /// The same, but only short enough to sift.
    Trim,
    Order,
}

/// What it would take to sift a lane's keys out of the backlog.
pub(super) enum Sifting {
    Little,
    /// The lane has many.
    Much,
    /// The backlog is longer than appends would have left it.
    TooMuch,
}

impl Index {
    /// Takes in the rest of `log`, and puts none of it in order.
    pub fn list(&mut self, log: &Log) {
        for logged in log.ops(self.next) {
            self.add(logged);
        }
        self.through = log.last_seq();
        self.backlog.iter_mut().for_each(|backlog| backlog.shrink_to_fit());
    }

    pub fn memory(&self) -> usize {
        size_of::<Self>()
            + self.newest.capacity() * size_of::<(u32, Place)>()
            + self.backlog.as_ref().map_or(0, |backlog| backlog.memory())
            + self.latest.memory()
            + self.order.memory()
            + self.replaced.capacity() * size_of::<(Place, Place)>()
            + self.deletes.memory()
            + self.floors.memory()
    }

    /// The most that has been needed of it.
    pub fn need(&self) -> Need {
        if self.order.memory() > 0 { Need::Order } else { Need::Key }
    }

    /// Whether it can answer reads as of `at`.
    pub fn is_ready(&self, at: Seq, need: Need) -> bool {
        self.through >= at
            && self.gaps.is_ready(at)
            && (need != Need::Order || self.backlog.is_none())
    }

    pub fn sifting(&self, lane: Lane) -> Sifting {
        match &self.backlog {
            Some(backlog) if backlog.groups() > 2 * SIFTED => Sifting::TooMuch,
            Some(backlog) if backlog.count(lane) > CROWD => Sifting::Much,
            _ => Sifting::Little,
        }
    }

    /// Does one slice of the work that [`is_ready`](Self::is_ready) waits for. The log must have
    /// every entry up to `at`.
    pub fn catch_up(&mut self, log: &Log, at: Seq, need: Need) {
        let mut added = 0;
        while added < SLICE / GROUP && self.through < at {
            self.add_ops(log, at);
            added += 1;
        }
        let waiting = self.backlog.as_ref().map_or(0, |backlog| backlog.groups());
        let waiting = waiting.saturating_sub(if need == Need::Trim { SIFTED } else { 0 });
        let due = match need {
            Need::Order => SLICE / GROUP,
            Need::Key => 0,
            _ if waiting > RIPE + UPKEEP => added.max(1) + UPKEEP - 1,
            _ if waiting >= RIPE => waiting,
            Need::Upkeep | Need::Trim => 0,
        };
        for _ in 0..due {
            let Some(group) = self.backlog.as_mut().and_then(|it| it.pop()) else { break };
            self.backlog.take_if(|backlog| backlog.is_empty());
            self.put_in_order(log, &group);
        }
        self.gaps.catch_up(log, at);
    }

    fn add_ops(&mut self, log: &Log, at: Seq) {
        log.prefetch_ops(self.next);
        let mut ops = log.ops(self.next).take_while(|it| it.moment.seq <= at);
        ops.by_ref().take(GROUP - self.newest.len()).for_each(|logged| self.add(logged));
        if ops.next().is_none() {
            self.through = at;
        }
    }

    #[inline(always)]
    fn add(&mut self, logged: Logged<'_>) {
        match logged.op {
            LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => {
                self.lanes[self.newest.len()] = lane_of(key).unwrap_or(0);
                self.newest.push((key_hash(key) as u32, logged.place));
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
        if let Some(&group) = self.newest.first_chunk::<GROUP>() {
            self.newest.clear();
            group.iter().for_each(|&(hash, _)| self.latest.prefetch(hash));
            self.backlog.get_or_insert_default().push(&group, self.lanes);
            self.latest.add(&group);
        }
    }

    fn put_in_order(&mut self, log: &Log, group: &Group) {
        let places = group.map(|(_, place)| place);
        places.iter().for_each(|&place| log.prefetch_chunk(place));
        places.iter().for_each(|&place| log.prefetch_key(place));
        self.order.add(log, &places, |new, old| self.replaced.push((new, old)));
    }

    /// The last put or delete of `key` as of `at`. `hash` is the key's [`key_hash`].
    pub fn find(&self, log: &Log, key: &[u8], hash: u64, at: Seq) -> Option<Place> {
        let has_key = |place: &Place| log.key(*place) == key;
        let is_it = |place: &Place| has_key(place) && log.seq(*place) <= at;
        let in_backlog = || self.backlog.as_ref()?.with(hash as u32).find(is_it);
        self.newest_with(hash).find(is_it).or_else(|| match self.latest.get(hash as u32) {
            Hint::Absent => None,
            Hint::At(place) if is_it(&place) => Some(place),
            _ => in_backlog().or_else(|| self.version(log, self.order.get(log, key)?, at)),
        })
    }

    /// Prefetches the first steps of a get whose key has this `hash`, or else of a scan.
    pub fn prefetch(&self, log: &Log, hash: Option<u64>) {
        prefetch(&self.newest[..]);
        hash.map_or_else(|| self.order.prefetch_root(), |hash| self.latest.prefetch(hash as u32));
        if self.through < log.last_seq() {
            log.prefetch(self.next);
        }
    }

    /// The first place that [`find`](Self::find) would look at.
    pub fn guess(&self, hash: u64) -> Option<Place> {
        self.newest_with(hash).next().or_else(|| match self.latest.get(hash as u32) {
            Hint::At(place) => Some(place),
            _ => None,
        })
    }

    /// The places in `newest` whose keys may have this `hash`, last first.
    fn newest_with(&self, hash: u64) -> impl Iterator<Item = Place> {
        self.newest.iter().rev().filter(move |it| it.0 == hash as u32).map(|it| it.1)
    }

    /// The first `count` keys in `span`, in `direction`, each with a place from which to find its
    /// [`version`](Self::version) as of `at`.
    pub fn within<'l>(
        &self,
        log: &'l Log,
        span: &Span,
        direction: Direction,
        count: usize,
        at: Seq,
    ) -> Vec<(&'l [u8], Place)> {
        let (lane, mut unordered) = (lane_of(span.prefix()), Vec::with_capacity(GROUP));
        self.backlog.iter().for_each(|backlog| backlog.sift(lane, &mut unordered));
        let newest = self.newest.iter().zip(self.lanes);
        unordered.extend(newest.filter(|it| lane.is_none_or(|lane| lane == it.1)).map(|it| it.0.1));
        unordered.iter().for_each(|&place| log.prefetch_chunk(place));
        unordered.iter().for_each(|&place| log.prefetch_head(place));
        let mut keys = Vec::with_capacity(count + 1);
        keys.extend(self.order.within(log, span, direction).take(count).map(|it| (&[][..], it)));
        keys.iter().for_each(|&(_, place)| log.prefetch_chunk(place));
        keys.iter().for_each(|&(_, place)| log.prefetch(place));
        keys.iter_mut().for_each(|(key, place)| *key = log.key(*place));
        keys.truncate(keys.partition_point(|it| direction.is_short_of(it.0, direction.exit(span))));

        let visible = unordered.into_iter().take_while(|&place| log.seq(place) <= at);
        for new in visible.map(|place| (log.key(place), place)).filter(|it| span.contains(it.0)) {
            match keys.binary_search_by(|it| direction.order(it.0, new.0)) {
                Ok(rank) => keys[rank] = new,
                Err(rank) => keys.insert(rank, new),
            }
            keys.truncate(count);
        }
        keys
    }

    /// The last put or delete as of `at` of the key whose newest is at `place`. Reads are seldom
    /// more than a few batches behind the index, so there are few versions to pass.
    pub fn version(&self, log: &Log, mut place: Place, at: Seq) -> Option<Place> {
        while log.seq(place) > at {
            let found = self.replaced.binary_search_by_key(&place, |&(new, _)| new).ok()?;
            place = self.replaced[found].1;
        }
        Some(place)
    }
}
