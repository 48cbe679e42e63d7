//! Keeping apart the histories before and after a forced recovery.
//!
//! A forced recovery may give lost `seq`s to new commits, so its entry starts a new epoch. The lost
//! nodes may be running after all, and each side takes up any higher term that it hears of. Were
//! both to lead one term, Raft would take their different entries for the same.
//!
//! So the terms are cut into eras. A recovery moves to a later one of its own, and only a log
//! that has its entry may lead there. Whoever has heard of it can never lead the old history again.
//! Which recovery stands, if several were forced, is for [`Sides`](crate::Sides) to say.

use super::Node;
use crate::NodeId;
use crate::log::Position;
use crate::peers::Peer;
use crate::sides::{Lineage, Side};

/// A term's bits above these are its era.
const ELECTION_BITS: u32 = 28;

/// A recovery skips up to this many eras at random, so that two from one log differ.
const MOST_SKIPPED: u64 = 1 << 24;

/// The era of `term`. It is 0 until a recovery is forced, and rises with each.
pub fn era(term: u64) -> u64 {
    term >> ELECTION_BITS
}

/// The lowest term of `era`. Nobody leads it.
pub(crate) fn dawn(era: u64) -> u64 {
    era << ELECTION_BITS
}

/// Whether a bid for `term`, from a log that ends at `last`, is a forced recovery's. No other
/// candidate bids beyond its log's era.
pub(crate) fn is_forced(term: u64, last: Position) -> bool {
    era(term) > era(last.term)
}

impl Node {
    /// The epoch that the store will be in once its whole log is saved.
    pub fn log_epoch(&self) -> u64 {
        self.store.info().epoch.max(self.members.epoch)
    }

    /// The history that this log is of.
    pub fn side(&self) -> Side {
        let (lineage, removed) = (self.members.lineage.clone(), self.members.removed.clone());
        Side { era: era(self.last().term), lineage, removed }
    }

    /// The epoch of a forced recovery, the first place that its entry could have, and its lineage. It
    /// comes after all that this node has heard of, and after the term `listed`.
    pub fn draw_recovery(&self, listed: u64) -> (u64, Position, Lineage) {
        let (sides, random) = (self.config.process.sides(), (self.env.random)());
        let begun = [self.raft.term, listed].map(era);
        let heard = [sides.latest_era(), self.removed_in.unwrap_or(0)];
        let known = begun.into_iter().chain(heard).fold(0, u64::max);
        // The first era after those that it ends may have closed a dispute among them.
        let next = known + 2 + random % MOST_SKIPPED;
        let first = Position { term: dawn(next) + 1, index: self.last().index + 1 };
        let survivor = (self.me(), self.removed_in.is_some());
        let lineage = sides.succeed(&self.side(), survivor, begun);
        (self.log_epoch() + next - era(self.last().term), first, lineage)
    }

    /// A node that this history has removed may have had a recovery that nobody went on from. If that
    /// was below level 5, it has no lineage, and only the map can tell. Otherwise its hello has said so.
    pub fn may_be_abandoned(&self, from: NodeId, term: u64) -> bool {
        era(term) > era(self.raft.term) && self.members.removed.contains(&from)
    }

    /// Whether a forced recovery has begun that this log lacks, and so must not lead in.
    pub fn is_left_behind(&self) -> bool {
        let charter = self.members.charter().map(|charter| charter.term);
        era(self.raft.term) > era(charter.unwrap_or(self.last().term))
    }

    /// Whether it is no longer a member. A forced recovery may have gone on from before its removal.
    pub fn is_removed(&self) -> bool {
        self.removed_in >= Some(era(self.raft.term))
    }

    /// The same by its own history's word, which no recovery from its log can overrule.
    pub fn is_removed_by_its_side(&self) -> bool {
        self.removed_in == Some(era(self.last().term)) || self.members.removed.contains(&self.me())
    }

    /// Whether the directory may hold saved commits that a forced recovery went on without, as far
    /// as this node can tell with no leader to compare its log.
    pub fn may_hold_lost_commits(&self) -> bool {
        let latest = era(self.raft.term).max(self.removed_in.unwrap_or(0));
        match &self.damage.stand_in {
            Some(stand_in) => !stand_in.is_dismantled && self.promise.durable().era < latest,
            None => self.last().index > 0 && era(self.last().term) < latest,
        }
    }

    /// A peer that answers, and whose log ends in another era, with an entry that this one lacks.
    pub fn other_side(&self) -> Option<&Peer> {
        let mut answering = self.peers.iter().filter_map(|peer| self.reachable(peer.member.id));
        answering.find(|peer| self.may_be_apart(peer.report.last))
    }

    /// Whether a log that ends at `last` is such a peer's.
    pub fn may_be_apart(&self, last: Position) -> bool {
        era(last.term) != era(self.last().term) && self.lacks(last)
    }

    /// Whether the store is in the latest epoch, so that clients may be told of it.
    pub fn is_in_epoch(&self) -> bool {
        !self.is_left_behind() && self.store.info().epoch == self.log_epoch()
    }

    /// The peers, members or not, whose commits are of this log's store and epoch.
    pub fn peers_in_epoch(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| self.shares_epoch(peer) && !self.has_outgrown(peer))
    }

    pub(super) fn shares_epoch(&self, Peer { report, .. }: &Peer) -> bool {
        (report.store.id, report.store.epoch) == (self.store.info().id, self.log_epoch())
    }

    /// Those of them that have committed what this log lacks.
    pub fn rivals(&self) -> impl Iterator<Item = &Peer> {
        self.peers_in_epoch()
            .filter(|peer| self.lacks(peer.report.committed) || self.is_outgrown_by(peer))
    }
}
