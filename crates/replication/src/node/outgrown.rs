//! Telling a sole voter's old disk from the partition that has grown without it.
//!
//! One that an operator confirms by mistake makes entries of its own, whose terms may match the true
//! ones or outrank them. But within an epoch voters never fall to one. So of two logs of an epoch, one
//! with a sole voter has nothing of the partition's that one with several lacks, however it ends.

use serde::{Deserialize, Serialize};
use shardroot_store::Seq;

use super::Node;
use crate::NodeId;
use crate::peers::Peer;

/// How many vote, by a node's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stature {
    /// That of its membership. An image can bring its store a recovery's epoch before that entry.
    epoch: u64,
    voters: Voters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Voters {
    /// Only that node, whose last saved commit is `seq`, in `line`.
    Sole { seq: Seq, line: u64 },
    /// A second voter's promotion has been committed.
    Grown,
}

impl Node {
    pub(super) fn stature(&self) -> Option<Stature> {
        let voters = if self.votes_alone() {
            let seq = self.store.head().seq;
            Voters::Sole { seq, line: self.store.line_of(seq) }
        } else {
            self.has_grown().then_some(Voters::Grown)?
        };
        Some(Stature { epoch: self.members.epoch, voters })
    }

    /// Who votes by the log of `peer`, if that has the same forced recoveries as this one.
    fn voters_at(&self, peer: &Peer) -> Option<Voters> {
        let is_comparable =
            |it: &Stature| it.epoch == self.members.epoch && self.shares_epoch(peer);
        peer.stature.filter(is_comparable).map(|it| it.voters)
    }

    fn has_grown(&self) -> bool {
        let settled = self.members.seats.iter().filter(|seat| seat.voter && seat.was_voter);
        !self.members.forming && settled.count() > 1
    }

    /// Whether this log is from before a growth that the one at `peer` has.
    pub fn is_outgrown_by(&self, peer: &Peer) -> bool {
        self.votes_alone() && self.voters_at(peer) == Some(Voters::Grown)
    }

    /// The other way round.
    pub fn has_outgrown(&self, peer: &Peer) -> bool {
        self.has_grown() && matches!(self.voters_at(peer), Some(Voters::Sole { .. }))
    }

    /// Whether `id` has saved a commit alone under a `seq` that is another's here.
    pub fn has_parted_from(&self, id: NodeId) -> bool {
        let voters = self.peers.get(id).and_then(|peer| self.voters_at(peer));
        let Some(Voters::Sole { seq, line: line @ 1.. }) = voters else { return false };
        ![0, line].contains(&self.store.line_of(seq))
    }
}
