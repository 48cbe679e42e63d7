//! The seats of one fan.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Weak};

use shardroot_store::observer::Change;
use shardroot_store::{Charge, Memory, Seq};

use super::index::Index;
use super::seat::{End, Refusal, Seat};

/// At each heartbeat, about this many of the feeds with prefixes get one. They take turns.
const BEATS: usize = 250;

/// Those that it still has when it is dropped read for themselves.
pub(super) struct Table {
    /// One that was dismissed leaves a gap, so that the index stays true.
    seats: Vec<Weak<Seat>>,
    index: Index,
    /// Each seat has had all up to this.
    dealt: Seq,
    beats: usize,
}

/// One read of history, as far as it is still to be dealt.
pub(super) struct Hand {
    pub changes: VecDeque<Change>,
    /// That of all the changes.
    pub line: u64,
    /// Where the read began and ended.
    pub from: Seq,
    pub through: Seq,
    /// Those whose cursors it has passed.
    pub newcomers: Vec<Arc<Seat>>,
}

impl Table {
    pub fn new(dealt: Seq) -> Self {
        Self { seats: Vec::new(), index: Index::default(), dealt, beats: 0 }
    }

    pub fn add(&mut self, seat: &Arc<Seat>) {
        self.index.add(self.seats.len(), &seat.sieve);
        self.seats.push(Arc::downgrade(seat));
    }

    /// Deals out `hand`, or stops where it needs more room, and says how much. Either way it wakes those
    /// who have something to send, which is how room comes back.
    pub fn deal(&mut self, hand: &mut Hand, memory: &Memory, mut credit: Charge) -> Option<u64> {
        let mut woken = Vec::from_iter((self.seats.len()..).take(hand.newcomers.len()));
        hand.newcomers.drain(..).for_each(|seat| self.add(&seat));
        let (mut found, mut lack) = (Vec::new(), None);
        'changes: while let Some(change) = hand.changes.front() {
            change.ops.iter().for_each(|op| self.index.find(op, &mut found));
            found.sort_unstable();
            found.dedup();
            for at in found.drain(..) {
                let Some(seat) = self.seats[at].upgrade() else { continue };
                match seat.deal((change, hand.line), memory, &mut credit) {
                    Ok(()) => woken.push(at),
                    Err(Refusal::Dismissed) => self.seats[at] = Weak::new(),
                    Err(Refusal::NoRoom(bytes)) => {
                        lack = Some(bytes);
                        break 'changes;
                    }
                }
            }
            self.dealt = change.seq;
            hand.changes.pop_front();
        }
        self.dealt = if lack.is_none() { hand.through } else { self.dealt };
        woken.sort_unstable();
        woken.dedup();
        woken.iter().flat_map(|&at| self.seats[at].upgrade()).for_each(|it| it.wake(self.dealt));
        lack
    }

    /// Wakes those whose turn it is for a heartbeat, and forgets those who have left.
    pub fn beat(&mut self) {
        let taken = Vec::from_iter(self.taken());
        let (prefixed, plain): (Vec<_>, Vec<_>) =
            taken.iter().partition(|seat| !seat.sieve.prefixes().is_empty());
        self.beats += 1;
        // Neighbours often share a connection, and so a packet.
        let turn = prefixed.chunks(BEATS).nth(self.beats % prefixed.len().div_ceil(BEATS).max(1));
        plain.iter().chain(turn.unwrap_or_default()).for_each(|seat| seat.wake(self.dealt));
        if self.seats.len() > 2 * taken.len() {
            (self.seats, self.index) = Default::default();
            taken.iter().for_each(|seat| self.add(seat));
        }
    }

    pub fn taken(&self) -> impl Iterator<Item = Arc<Seat>> {
        self.seats.iter().flat_map(Weak::upgrade)
    }

    pub fn is_empty(&self) -> bool {
        self.taken().next().is_none()
    }

    /// Takes all the seats away.
    pub fn clear(&mut self) -> Vec<Arc<Seat>> {
        self.index = Index::default();
        mem::take(&mut self.seats).iter().flat_map(Weak::upgrade).collect()
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.taken().for_each(|seat| seat.dismiss(End::Alone));
    }
}
