//! Tells a read whether its group may have a timer that is late.
//!
//! Every copy keeps one, so that nearly all reads cost a look at the clock. It errs only toward
//! saying that one may be, and the read then looks for itself, at its own root.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use shardroot_store::timers::DIGITS;
use shardroot_store::{Bar, ByKey, Bytes, Scan, Seq, Store};

use super::{bound, queue};
use crate::records::Survey;
use crate::{Position, Seat, keys};

/// A timer is late after so many microseconds. The rest of the promised 100 ms is for the time that a
/// follower's clock is behind.
const GRACE: u64 = 80_000;
/// The most queues that reads can ask for between two slices.
const MOST_URGED: usize = 1024;

/// What a [`Timekeeper`](super::Timekeeper) has found in one open store.
#[derive(Default)]
pub struct Agenda {
    /// See [`Store::opening`].
    opening: AtomicU64,
    /// Every deed with a tenure up to this has been searched.
    through: AtomicU64,
    /// On the partition's clock, no queue is due before this.
    calm_until: AtomicU64,
    pub(super) known: RwLock<Known>,
    /// Queues that reads wait for, and that no search has come to yet.
    pub(super) urged: Mutex<BTreeSet<Bytes>>,
}

#[derive(Default)]
pub(super) struct Known {
    /// By a deed's key and tenure, its [reach](super::search::Search::reach). Every queue with a timer
    /// before that is here, but for new timers.
    pub reach: HashMap<(Bytes, Seq), u64>,
    pub queues: HashMap<Bytes, Queue>,
}

#[derive(Clone, Copy)]
pub(super) struct Queue {
    /// On its copy's clock, it has no timer before this.
    pub due: u64,
    /// The last look has left timers that were due.
    pub is_behind: bool,
}

impl Agenda {
    /// What reads of `group` that begin now must wait for. Its `seat` is one of `survey`. With a
    /// `staleness` they pass no barrier, and this copy is so far behind at most.
    pub fn bar(
        &self,
        (store, staleness): (&Store, Option<Duration>),
        (survey, seat): (&Survey, &Seat),
        group: (Position, &[u8]),
    ) -> Option<Bar> {
        let times = self.times((store, staleness), (survey, seat))?;
        let by_key = survey.indexed.contains(&seat.copy.number).then_some(times);
        let bar = self.bar_until(store, (survey, seat), &queue(seat.copy, group), times.until)?;
        Some(Bar { by_key, ..bar })
    }

    /// What a snapshot that is taken now of all groups at `seat` must leave out, if that may be anything.
    pub fn late_keys(&self, store: &Store, (survey, seat): (&Survey, &Seat)) -> Option<ByKey> {
        let ByKey { until, .. } = self.times((store, None), (survey, seat))?;
        // The leader's clock as it is guessed may be ahead, and this copy's own is not.
        let sure = until.min(survey.skew(seat.copy).to_copy(store.clock()?));
        survey.indexed.contains(&seat.copy.number).then_some(ByKey { until, sure })
    }

    /// Those by which such reads go, unless no timer at all is late.
    fn times(
        &self,
        (store, staleness): (&Store, Option<Duration>),
        (survey, seat): (&Survey, &Seat),
    ) -> Option<ByKey> {
        let clocks = match staleness {
            Some(staleness) => store.leaders_clock_when_stale(staleness)?,
            None => [0, store.leaders_clock()?],
        };
        let [sure, late] = clocks.map(|it| it.saturating_sub(GRACE));
        // In the opposite order to that in which they are set.
        let is_calm = late < store.earliest_new_timer()
            && self.opening.load(SeqCst) == store.opening()
            && seat.tenure <= self.through.load(SeqCst)
            && late < self.calm_until.load(SeqCst);
        let skew = (!is_calm).then(|| survey.skew(seat.copy))?;
        Some(ByKey {
            until: skew.to_copy(late) + 1,
            sure: if sure > 0 { skew.to_copy(sure) } else { 0 },
        })
    }

    /// The [bar](Self::bar) of a linearizable read of a stored `key`. An own key has none.
    pub fn bar_for_key(&self, store: &Store, place: (&Survey, &Seat), key: &Bytes) -> Option<Bar> {
        store.clock().filter(|_| keys::prefix_len(key) > 0)?;
        let start = key.iter().position(|byte| *byte == b'/')? + 1;
        let (position, name) = keys::group_in(&key.slice(start..keys::group_len(key)))?;
        self.bar((store, None), place, (position, &name))
    }

    /// What is left of a `bar` that it gave earlier.
    pub fn renew(&self, store: &Store, place: (&Survey, &Seat), bar: &Bar) -> Option<Bar> {
        let (queue, until) = parts_of(bar);
        Some(Bar { by_key: bar.by_key, ..self.bar_until(store, place, queue, until)? })
    }

    /// Says that a read has had to wait for `bar`, so that its timers need not wait for a search.
    pub fn urge(&self, bar: &Bar) {
        let (queue, _) = parts_of(bar);
        let is_known = self.known.read().queues.contains_key(queue);
        let mut urged = self.urged.lock();
        if !is_known && urged.len() < MOST_URGED {
            urged.insert(Bytes::copy_from_slice(queue));
        }
    }

    fn bar_until(
        &self,
        store: &Store,
        (survey, seat): (&Survey, &Seat),
        queue: &[u8],
        until: u64,
    ) -> Option<Bar> {
        // A gap among the new timers is at the start of every clock.
        let new = Some(store.earliest_new_timer()).filter(|it| *it > 0);
        let new = new.map_or(0, |it| survey.skew(seat.copy).to_copy(it));
        let known = self.known.read();
        let reach = known.reach.get(&(seat.deed.clone(), seat.tenure)).copied();
        let reach = reach.filter(|_| self.opening.load(SeqCst) == store.opening());
        let found = reach.and(known.queues.get(queue).copied());
        drop(known);
        let from = found.map_or(new, |it| it.due.min(new)).min(reach.unwrap_or(0));
        (from < until).then(|| Bar {
            late: Scan::range(seat.copy.first_shard, bound(queue, from), bound(queue, until))
                .limit(1),
            is_likely: found.is_some_and(|it| it.is_behind && it.due < until),
            by_key: None,
        })
    }

    /// Forgets all, and is about `store` from now on.
    pub(super) fn begin(&self, store: &Store) {
        let mut known = self.known.write();
        *known = Known::default();
        self.through.store(0, SeqCst);
        self.opening.store(store.opening(), SeqCst);
    }

    /// Sets what most reads go by.
    pub(super) fn publish(&self, through: Seq, calm_until: u64) {
        self.through.fetch_min(through, SeqCst);
        self.calm_until.store(calm_until, SeqCst);
        self.through.store(through, SeqCst);
    }
}

/// Its queue, and the deadline that it ends at.
fn parts_of(bar: &Bar) -> (&[u8], u64) {
    let end = bar.late.end.as_ref().expect("a bar ends at a deadline");
    let (queue, until) = end.split_at(end.len() - DIGITS);
    (queue, keys::hex(until).expect("a deadline is in hex"))
}
