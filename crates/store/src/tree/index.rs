//! Finds keys in a log, as of any `seq` in it.

use super::deletes::Deletes;
use super::expiry::LogFloors;
use super::gaps::Gaps;
use super::log::{Log, Place};
use super::order::{GROUP, Order};
use crate::Seq;
use crate::format::entry::LoggedOp;

/// Operations indexed under one hold of the memtable's lock.
pub(super) const SLICE: usize = 256;

#[derive(Default)]
pub(super) struct Index {
    /// Every entry up to this is indexed.
    through: Seq,
    /// Where indexing goes on.
    next: Place,
    /// Each key's newest version.
    pub order: Order,
    /// Each version that is not its key's first, and the one before it, in the log's order.
    replaced: Vec<(Place, Place)>,
    pub deletes: Deletes,
    pub floors: LogFloors,
    pub gaps: Gaps,
}

impl Index {
    pub fn memory(&self) -> usize {
        size_of::<Self>()
            + self.order.memory()
            + self.replaced.capacity() * size_of::<(Place, Place)>()
            + self.deletes.memory()
            + self.floors.memory()
    }

    /// Whether it can answer reads as of `at`.
    pub fn is_ready(&self, at: Seq) -> bool {
        self.through >= at && self.gaps.is_ready(at)
    }

    /// Does one slice of the work that [`is_ready`](Self::is_ready) waits for. The log must have
    /// every entry up to `at`.
    pub fn catch_up(&mut self, log: &Log, at: Seq) {
        for _ in 0..SLICE / GROUP {
            if self.through < at {
                self.add_group(log, at);
            }
        }
        self.gaps.catch_up(log, at);
    }

    fn add_group(&mut self, log: &Log, at: Seq) {
        let (mut places, mut count) = ([Place::default(); GROUP], 0);
        log.prefetch_ops(self.next);
        let mut ops = log.ops(self.next).take_while(|it| it.moment.seq <= at);
        for logged in ops.by_ref().take(GROUP) {
            match logged.op {
                LoggedOp::Put { .. } | LoggedOp::Delete { .. } => {
                    places[count] = logged.place;
                    count += 1;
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
        if ops.next().is_none() {
            self.through = at;
        }
        self.order.add(log, &places[..count], |new, old| self.replaced.push((new, old)));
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
