//! Tells a read whether its group may have a timer that is late.
//!
//! Every copy keeps one, so that nearly all reads cost a look at the clock. It errs only toward
//! saying that one may be, and the read then looks for itself, at its own root.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;
use shardroot_store::timers::DIGITS;
use shardroot_store::{Bar, Bytes, Scan, Seq, Store};

use super::{bound, queue};
use crate::records::Survey;
use crate::{Position, Seat, keys};

/// A timer is late after so many microseconds. The rest of the promised 100 ms is for the time that a
/// follower's clock is behind.
const GRACE: u64 = 80_000;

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
}

#[derive(Default)]
pub(super) struct Known {
    /// The keys and tenures of the deeds whose queues are all here, but for new timers.
    pub searched: HashSet<(Bytes, Seq)>,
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
    /// What reads of `group` that begin now must wait for. Its `seat` is one of `survey`.
    pub fn bar(
        &self,
        store: &Store,
        (survey, seat): (&Survey, &Seat),
        group: (Position, &[u8]),
    ) -> Option<Bar> {
        let late = store.leaders_clock()?.saturating_sub(GRACE);
        // In the opposite order to that in which they are set.
        let is_calm = late < store.earliest_new_timer()
            && self.opening.load(SeqCst) == store.opening()
            && seat.tenure <= self.through.load(SeqCst)
            && late < self.calm_until.load(SeqCst);
        let until = (!is_calm).then(|| survey.skew(seat.copy).to_copy(late) + 1)?;
        self.bar_until(store, (survey, seat), &queue(seat.copy, group), until)
    }

    /// What is left of a `bar` that it gave earlier.
    pub fn renew(&self, store: &Store, place: (&Survey, &Seat), bar: &Bar) -> Option<Bar> {
        let end = bar.late.end.as_ref().expect("a bar ends at a deadline");
        let (queue, until) = end.split_at(end.len() - DIGITS);
        self.bar_until(store, place, queue, keys::hex(until).expect("a deadline is in hex"))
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
        let is_known = self.opening.load(SeqCst) == store.opening()
            && known.searched.contains(&(seat.deed.clone(), seat.tenure));
        let found = known.queues.get(queue).copied().filter(|_| is_known);
        drop(known);
        let from = if is_known { found.map_or(new, |it| it.due.min(new)) } else { 0 };
        (from < until).then(|| Bar {
            late: Scan::range(seat.copy.first_shard, bound(queue, from), bound(queue, until))
                .limit(1),
            is_likely: found.is_some_and(|it| it.is_behind && it.due < until),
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
