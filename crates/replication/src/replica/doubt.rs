//! Elections that rest on one log's word about who votes.
//!
//! A sole voter needs no vote, and a blank vote may come from a machine that was replaced and emptied.
//! In both cases the candidate's log may be from before other nodes came to vote, and nothing on its
//! disk or in any message would show that. So it reads the catalogue's list, and then hears from every
//! node on it that would not vote anyway. One of those has all that is saved. Failing that, it waits
//! for an operator's word that no log in the election is an old one.

use std::time::Duration;

use super::Replica;
use super::epoch::is_forced;
use super::requests::{Progress, done_if};
use crate::log::Position;
use crate::message::Report;
use crate::peers::Peer;
use crate::process::name_in;
use crate::{Listing, Member, NodeId, VoterList};

/// Why such an election cannot be won now.
pub(super) enum Objection<'a> {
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

impl Replica {
    /// Whether the log is known not to have the entry at `position`.
    pub(super) fn lacks(&self, position: Position) -> bool {
        position.index > self.last().index
            || self.position(position.index).is_some_and(|held| held != position)
    }

    /// The peers, members or not, whose commits are of this log's store and epoch.
    pub(super) fn peers_in_epoch(&self) -> impl Iterator<Item = &Peer> {
        let ours = (self.store.info().id, self.log_epoch());
        let is_ours = move |Report { store, .. }: Report| (store.id, store.epoch) == ours;
        self.peers.iter().filter(move |peer| is_ours(peer.report))
    }

    pub(super) fn rivals(&self) -> impl Iterator<Item = &Peer> {
        self.peers_in_epoch().filter(|peer| self.lacks(peer.report.committed))
    }

    /// Whether `id` runs on a disk that holds nothing of the partition, in its seat or not yet.
    pub(super) fn is_seen_blank(&self, id: NodeId) -> bool {
        let unseated = self.peers.get(id).and_then(|peer| peer.unseated);
        match self.reachable(id) {
            Some(peer) => peer.report.blank,
            None => unseated.is_some_and(|at| self.now < at + self.config.timing.election * 10),
        }
    }

    pub(super) fn has_a_blank_voter(&self) -> bool {
        self.membership.voters().any(|id| self.is_seen_blank(id))
    }

    /// Whether a win with the votes of all, `blank` ones among them or not, is such an election.
    pub(super) fn is_doubtful(&self, blank: bool) -> bool {
        self.election.charter.is_none()
            && (blank || self.votes_alone())
            && !self.is_indispensable()
            && !self.is_still_founding()
    }

    /// Whether nothing can have been committed without this node, and it has forgotten nothing.
    fn is_indispensable(&self) -> bool {
        let is_one_of_two = self.membership.votes(self.me())
            && self.membership.voters().count() <= 2
            && !self.membership.is_joint();
        (self.trusted && is_one_of_two) || (self.votes_alone() && self.config.process.is_sole())
    }

    /// Whether the processes that elected it to form the partition still run, and so were never emptied.
    /// They stay blank while they copy a seed, and meanwhile it stands down.
    fn is_still_founding(&self) -> bool {
        let founders = &self.election.founders;
        !founders.is_empty() && self.processes_forming().eq(founders.iter().copied())
    }

    pub(super) fn processes_forming(&self) -> impl Iterator<Item = u64> {
        let voters = self.membership.voters().filter(|_| self.membership.forming);
        voters.filter_map(|id| self.peers.get(id)?.incarnation).map(name_in)
    }

    /// Whether a blank node may take the seat that this one calls it by, with no catalogue's word.
    pub fn vouches_for_members(&self) -> bool {
        let is_current = match self.leader {
            Some(_) => self.has_trusted_quorum(),
            None => self.trusted && self.known_leader().is_some(),
        };
        is_current
            || self.is_indispensable()
            || self.election.charter.is_some()
            || self.is_confirmed()
    }

    /// The catalogue's list, unless that is from before this log's forced recovery.
    fn current_list(&self) -> Option<&VoterList> {
        self.inquiry.list().filter(|list| !is_forced(self.last().term, list.saved))
    }

    /// The listed nodes that this log would not ask for a vote.
    pub(super) fn canvassed(&self) -> impl Iterator<Item = &Peer> {
        let list = self.current_list().filter(|_| self.leader.is_none());
        let listed = list.into_iter().flat_map(|list| &list.voters).map(|voter| voter.id);
        listed.filter(|&id| !self.membership.votes(id)).filter_map(|id| self.peers.get(id))
    }

    /// What stands against such a win.
    pub(super) fn objection(&self, blank: bool) -> Option<Objection<'_>> {
        if !self.is_doubtful(blank) {
            return None;
        }
        let has_more = |peer: &&Peer| peer.bar.is_some_and(|bar| bar > self.last());
        let is_silent = |id| id != self.me() && self.reachable(id).is_none();
        let is_new = self.membership.forming && self.inquiry.answer == Some(Listing::Unlisted);
        if let Some(rival) = self.rivals().chain(self.canvassed().filter(has_more)).next() {
            Some(Objection::Rival(&rival.member))
        } else if self.current_list().is_some_and(|list| self.lacks(list.saved)) {
            Some(Objection::Outdated)
        } else if self.now < self.started + self.config.timing.election
            && self.membership.seats.iter().any(|seat| is_silent(seat.id()))
        {
            // No promise covers the only voter's disk, but a learner may show that it was rolled back.
            Some(Objection::Starting)
        } else if self.is_confirmed() || is_new {
            None
        } else if self.current_list().is_none() {
            Some(Objection::NoList)
        } else {
            let unheard = self.canvassed().find(|peer| peer.bar.is_none());
            unheard.map(|peer| Objection::Unheard(&peer.member))
        }
    }

    /// An operator's word holds for as long as this request waits. It overrules no evidence.
    pub(super) fn confirm(&mut self, asked: Duration, begun: &mut bool) -> Progress {
        if self.known_leader().is_some() {
            return done_if(true);
        }
        let is_there =
            |id| id == self.me() || self.reachable(id).is_some() || self.is_seen_blank(id);
        *begun |= !self.membership.is_empty() && self.membership.voters().all(is_there);
        let objection = self.objection(self.has_a_blank_voter());
        if *begun && !matches!(objection, Some(Objection::Rival(_) | Objection::Outdated)) {
            return done_if(false);
        }
        self.refuse_soon(asked, self.unavailable().to_string())
    }
}
