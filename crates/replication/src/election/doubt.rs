//! Elections that rest on one log's word about who votes.
//!
//! A sole voter needs no vote, and a blank vote may come from a machine that was replaced and emptied.
//! In both cases the candidate's log may be from before other nodes came to vote, and nothing on its
//! disk or in any message would show that. So it reads the catalogue's list, and then hears from every
//! node on it that would not vote anyway. One of those has all that is saved. Failing that, it waits
//! for an operator's word that no log in the election is an old one.
//!
//! So it is too with a voter that has restarted, if it may have forgotten a [relief](super::relief).

use crate::inquiry::Inquiry;
use crate::membership::{Membership, VOTERS};
use crate::node::Node;
use crate::node::epoch::is_forced;
use crate::peers::Peer;
use crate::process::name_in;
use crate::requests::Word;
use crate::{Listing, Member, NodeId, VoterList};

/// The evidence on whether this node's log names the true voters.
pub(crate) struct Doubt<'a> {
    node: &'a Node,
    inquiry: &'a Inquiry,
    founders: &'a [u64],
    /// What an operator answers for.
    word: Word,
}

/// Why such an election cannot be won now.
pub(crate) enum Objection<'a> {
    /// This node may have saved commits that the log lacks.
    Rival(&'a Member),
    /// The catalogue knows of a saved entry that the log lacks.
    Outdated,
    /// A sole voter's learners have not had the time to answer.
    Starting,
    /// This listed node has not answered.
    Unheard(&'a Member),
    NoList,
}

/// Whether `id` runs on a disk that holds nothing of the partition, in its seat or not yet.
pub(crate) fn is_seen_blank(node: &Node, id: NodeId) -> bool {
    let unseated = node.peers.get(id).and_then(|peer| peer.unseated);
    match node.reachable(id) {
        Some(peer) => peer.report.blank,
        None => unseated.is_some_and(|at| node.now < at + node.config.timing.election * 10),
    }
}

/// Whether a voter's word puts an election in doubt: it is blank, or may have forgotten a relief.
pub(crate) fn has_a_suspect_voter(node: &Node) -> bool {
    let has_restarted = |id| match node.reachable(id) {
        Some(peer) => !peer.trusted,
        None => id == node.me() && !node.trusted,
    };
    node.members
        .voters()
        .any(|id| is_seen_blank(node, id) || (node.members.is_wary() && has_restarted(id)))
}

/// The processes of the voters of `membership`, if that is forming.
pub(super) fn processes_forming(node: &Node, membership: &Membership) -> impl Iterator<Item = u64> {
    let voters = membership.voters().filter(|_| membership.forming);
    voters.filter_map(|id| node.peers.get(id)?.incarnation).map(name_in)
}

impl<'a> Doubt<'a> {
    pub(super) fn new(
        node: &'a Node,
        inquiry: &'a Inquiry,
        founders: &'a [u64],
        word: Word,
    ) -> Self {
        Self { node, inquiry, founders, word }
    }

    /// Whether an operator has said that the disk of `id` is not an old one. That is of the start which
    /// was running then.
    pub(super) fn is_answered_for(&self, id: NodeId) -> bool {
        let Word::Disks(given) = self.word else { return false };
        id == self.node.me() || self.node.peers.get(id).is_some_and(|peer| peer.met <= given)
    }

    /// Whether a win with the votes of all, [suspect](has_a_suspect_voter) ones among them or not, is such an election.
    pub fn is_doubtful(&self, suspect: bool) -> bool {
        self.node.members.charter().is_none()
            && (suspect || self.node.votes_alone())
            && !self.is_indispensable()
            && !self.is_still_founding()
            && !self.is_own_witness()
    }

    /// Whether one of the other two logs would show that a blank voter has been replaced.
    fn is_own_witness(&self) -> bool {
        let members = &self.node.members;
        members.witness.is_some() && !members.is_joint() && members.voters().count() == VOTERS
    }

    /// Whether nothing can have been committed without this node, and it has forgotten nothing.
    fn is_indispensable(&self) -> bool {
        let is_one_of_two = self.node.members.votes(self.node.me())
            && self.node.members.voters().count() <= 2
            && !self.node.members.is_joint()
            && !self.node.members.is_wary();
        (self.node.trusted && is_one_of_two)
            || (self.node.votes_alone() && self.node.config.process.is_sole())
    }

    /// Whether the processes that elected it to form the partition still run, and so were never emptied.
    /// They stay blank while they copy a seed, and meanwhile it stands down.
    fn is_still_founding(&self) -> bool {
        let running = processes_forming(self.node, &self.node.members);
        !self.founders.is_empty() && running.eq(self.founders.iter().copied())
    }

    /// Whether its voters are sure to be the true ones, with no leader's or catalogue's word.
    pub fn is_ruled_out(&self) -> bool {
        self.is_indispensable()
            || self.is_own_witness()
            || self.node.members.charter().is_some()
            || self.word != Word::None
    }

    /// The catalogue's list, unless that is from before this log's forced recovery.
    fn current_list(&self) -> Option<&VoterList> {
        self.inquiry.list().filter(|list| !is_forced(self.node.last().term, list.saved))
    }

    /// The listed nodes that this log would not ask for a vote.
    pub fn canvassed(&self) -> impl Iterator<Item = &Peer> {
        let list = self.current_list().filter(|_| !self.node.leads());
        let listed = list.into_iter().flat_map(|list| &list.voters).map(|voter| voter.id);
        listed.filter(|&id| !self.node.members.votes(id)).filter_map(|id| self.node.peers.get(id))
    }

    /// What stands against such a win.
    pub fn objection(&self, suspect: bool) -> Option<Objection<'_>> {
        if !self.is_doubtful(suspect) {
            return None;
        }
        let has_more = |peer: &&Peer| peer.bar.is_some_and(|bar| bar > self.node.last());
        let is_silent = |id| id != self.node.me() && self.node.reachable(id).is_none();
        let is_new = self.node.members.forming && self.inquiry.answer() == Some(&Listing::Unlisted);
        if let Some(rival) = self.node.rivals().chain(self.canvassed().filter(has_more)).next() {
            Some(Objection::Rival(&rival.member))
        } else if self
            .current_list()
            .is_some_and(|list| !list.is_relief() && self.node.lacks(list.saved))
        {
            Some(Objection::Outdated)
        } else if self.node.now < self.node.started + self.node.config.timing.election
            && self.node.members.seats.iter().any(|seat| is_silent(seat.id()))
        {
            // No promise covers the only voter's disk, but a learner may show that it was rolled back.
            Some(Objection::Starting)
        } else if self.word != Word::None || is_new {
            None
        } else if self.current_list().is_none() {
            Some(Objection::NoList)
        } else {
            let unheard = self.canvassed().find(|peer| peer.bar.is_none());
            unheard.map(|peer| Objection::Unheard(&peer.member))
        }
    }
}
