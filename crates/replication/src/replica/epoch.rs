//! Keeping apart the histories before and after a forced recovery.
//!
//! A forced recovery may give lost `seq`s to new commits, so its entry starts a new epoch. The lost
//! nodes may be running after all, and each side takes up any higher term that it hears of. Were
//! both to lead one term, Raft would take their different entries for the same.
//!
//! So the terms are cut into eras. A recovery moves to a later one, drawn at random, and only a log
//! that has its entry may lead there. Whoever has heard of it can never lead the old history again.

use super::Replica;
use crate::log::Position;

/// A term's bits above these are its era.
const ELECTION_BITS: u32 = 28;
/// A recovery skips up to this many eras, so that two recoveries from one log differ.
const MOST_SKIPPED: u64 = 1 << 24;

fn era(term: u64) -> u64 {
    term >> ELECTION_BITS
}

/// Whether a bid for `term`, from a log that ends at `last`, is a forced recovery's. No other
/// candidate bids beyond its log's era.
pub(super) fn is_forced(term: u64, last: Position) -> bool {
    era(term) > era(last.term)
}

impl Replica {
    /// The epoch that the store will be in once its whole log is saved.
    pub(super) fn log_epoch(&self) -> u64 {
        self.store.info().epoch.max(self.membership.epoch)
    }

    /// The epoch of a forced recovery, and the first place that its entry could have.
    pub(super) fn draw_epoch(&self) -> (u64, Position) {
        // The catalogue may know of a recovery that no survivor does, and takes no list from before it.
        let listed = self.inquiry.list().map_or(0, |list| list.saved.term);
        let next = era(self.raft.term.max(listed)) + 1 + (self.env.random)() % MOST_SKIPPED;
        let first = Position { term: (next << ELECTION_BITS) + 1, index: self.last().index + 1 };
        (self.log_epoch() + next - era(self.last().term), first)
    }

    /// Forgets what was heard in the present era, if `term` is of a later one. Its indexes and `seq`s
    /// may be given to other commits.
    pub(super) fn enter_era_of(&mut self, term: u64) {
        if era(term) > era(self.raft.term) {
            self.reads.forget_answers();
        }
    }

    /// Whether a forced recovery has begun that this log lacks, and so must not lead in.
    pub(super) fn is_left_behind(&self) -> bool {
        let charter = self.election.charter.as_ref().map(|_| self.election.charter_term);
        era(self.raft.term) > era(charter.unwrap_or(self.last().term))
    }

    /// Whether the store is in the latest epoch, so that clients may be told of it.
    pub(super) fn is_in_epoch(&self) -> bool {
        !self.is_left_behind() && self.store.info().epoch == self.log_epoch()
    }
}
