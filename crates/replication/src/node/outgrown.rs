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

/// How many vote, by a node's log. It follows a hello, where release 0.4.0 does not look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stature {
    /// Only that node, whose last saved commit is `seq`, in `line`.
    Sole { seq: Seq, line: u64 },
    /// A second voter's promotion has been committed.
    Grown,
}

impl Node {
    /// It is told beside the store's epoch, so it must be of that one.
    pub(super) fn stature(&self) -> Option<Stature> {
        if self.store.info().epoch != self.log_epoch() {
            None
        } else if self.votes_alone() {
            let seq = self.store.head().seq;
            Some(Stature::Sole { seq, line: self.store.line_of(seq) })
        } else {
            self.has_grown().then_some(Stature::Grown)
        }
    }

    fn has_grown(&self) -> bool {
        let settled = self.members.seats.iter().filter(|seat| seat.voter && seat.was_voter);
        !self.members.forming && settled.count() > 1
    }

    /// Whether this log is from before a growth that the one at `peer` has.
    pub fn is_outgrown_by(&self, peer: &Peer) -> bool {
        peer.stature == Some(Stature::Grown) && self.votes_alone() && self.shares_epoch(peer)
    }

    /// The other way round.
    pub fn has_outgrown(&self, peer: &Peer) -> bool {
        matches!(peer.stature, Some(Stature::Sole { .. }))
            && self.has_grown()
            && self.shares_epoch(peer)
    }

    /// Whether `id` has saved a commit alone under a `seq` that is another's here.
    pub fn has_parted_from(&self, id: NodeId) -> bool {
        let stature = self.peers.get(id).and_then(|peer| peer.stature);
        let Some(Stature::Sole { seq, line: line @ 1.. }) = stature else { return false };
        ![0, line].contains(&self.store.line_of(seq))
    }
}
