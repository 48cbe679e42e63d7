//! The votes of one round, and whether they are enough.

use std::collections::BTreeMap;

use super::Doubt;
use crate::log::Position;
use crate::node::Node;
use crate::{Member, NodeId};

/// The other nodes that have granted the present round.
#[derive(Default)]
pub(crate) struct Ballot {
    grants: BTreeMap<NodeId, Grant>,
}

#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub trusted: bool,
    pub blank: bool,
    /// The voter's disk has hung or died, so a restart would make it forget the term.
    pub unwritten: bool,
}

impl Ballot {
    pub(super) fn add(&mut self, node: &Node, from: NodeId, grant: Grant) {
        debug_assert_ne!(from, node.me(), "a candidate's own vote is implied");
        self.grants.insert(from, grant);
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.grants.keys().copied().collect()
    }

    fn grant_of(&self, node: &Node, id: NodeId) -> Option<Grant> {
        let own = Grant { trusted: node.trusted, blank: false, unwritten: false };
        if id == node.me() { Some(own) } else { self.grants.get(&id).copied() }
    }

    pub fn has_won(&self, node: &Node, doubt: &Doubt<'_>) -> bool {
        let trusted = |id| self.grant_of(node, id).is_some_and(|grant| grant.trusted);
        (node.members.charter().is_none() && node.members.is_quorum(trusted))
            || (self.is_unanimous(node)
                && holder_of_lost_commits(node).is_none()
                && witness_against(node, node.last()).is_none()
                && doubt.objection(self.has_a_blank_vote() || node.members.is_wary()).is_none())
            || self.is_vouched_quorum(node, doubt)
    }

    /// Whether a quorum has voted whose disks an operator answers for.
    fn is_vouched_quorum(&self, node: &Node, doubt: &Doubt<'_>) -> bool {
        let is_sound = |id| {
            let grant = self.grant_of(node, id).filter(|grant| !grant.blank && !grant.unwritten);
            grant.is_some() && doubt.is_answered_for(id)
        };
        node.members.charter().is_none()
            && node.members.is_quorum(is_sound)
            && holder_of_lost_commits(node).is_none()
            && witness_against(node, node.last()).is_none()
            && doubt.objection(true).is_none()
    }

    /// The voters that a win vouches for. If all have voted, each has promised the term since it
    /// started, which is all that vouching asks.
    pub(super) fn vouched(&self, node: &Node, doubt: &Doubt<'_>) -> Vec<NodeId> {
        let (is_unanimous, is_vouched) =
            (self.is_unanimous(node), self.is_vouched_quorum(node, doubt));
        let is_sound =
            |id, grant: &Grant| !grant.blank && !grant.unwritten && doubt.is_answered_for(id);
        let grants = self.grants.iter();
        grants
            .filter(|&(&id, it)| is_unanimous || (is_vouched && is_sound(id, it)))
            .map(|(&id, _)| id)
            .collect()
    }

    pub(super) fn has_an_unwritten_vote_of(&self, node: &Node, id: NodeId) -> bool {
        self.grant_of(node, id).is_some_and(|grant| grant.unwritten)
    }

    fn has_a_blank_vote(&self) -> bool {
        self.grants.values().any(|grant| grant.blank)
    }

    /// Whether every voter has granted this round, and not too many of their disks are empty.
    pub(super) fn is_unanimous(&self, node: &Node) -> bool {
        let grants: Option<Vec<Grant>> =
            node.members.electorate().voters().map(|id| self.grant_of(node, id)).collect();
        let Some(grants) = grants else { return false };
        let blank = grants.iter().filter(|grant| grant.blank).count();
        // The term must outlive one lost disk, in any election that could follow.
        let written = grants.iter().filter(|grant| !grant.unwritten).count();
        if written < grants.len() && (written < 2 || node.members.electorate().is_joint()) {
            false
        } else if node.members.is_empty() {
            // A new partition. A voter that holds anything shows that it is not new.
            blank + 1 == grants.len()
        } else {
            blank <= 1 || node.members.forming || node.members.charter().is_some()
        }
    }
}

/// A voter, perhaps this one, that knew of commits past `end` when it began to catch up. Its own
/// log may lack them, and with them the knowledge of who votes.
///
/// A forced recovery's bid does not heed it, and that recovery's entries outrank the old ones.
pub(crate) fn witness_against(node: &Node, end: Position) -> Option<&Member> {
    let own = (&node.config.me, node.promise.durable().witnessed);
    let voters = node.members.voters().filter_map(|id| node.peers.get(id));
    let mut all = voters.map(|peer| (&peer.member, peer.report.witnessed)).chain([own]);
    let (witness, _) = all.find(|&(_, witnessed)| witnessed > end)?;
    (!node.members.has_an_operators_charter()).then_some(witness)
}

/// A peer, voter or not, that has committed past the end of this log.
///
/// While at most one disk is lost, whoever has every vote has every commit, so this bars
/// nobody. With two, this log may be too old to know who votes. A forced recovery is meant to
/// drop commits, so neither its bid nor a later epoch heeds them.
pub(crate) fn holder_of_lost_commits(node: &Node) -> Option<&Member> {
    let holder = node.peers_in_epoch().find(|peer| peer.report.committed > node.last());
    holder.map(|peer| &peer.member).filter(|_| !node.members.has_an_operators_charter())
}
