//! Choosing a leader among nodes that may have forgotten what they promised.
//!
//! A candidate needs a quorum of trusted votes, or the vote of every voter. In the second case
//! each has promised a term higher than any that it remembers, and the candidate's log is the most
//! complete of all, so one lost disk cannot hide a saved commit. Raft counts any vote that it is
//! given, so votes wait here until one of the two rules is met.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Replica;
use super::epoch::is_forced;
use super::leader::Leader;
use crate::log::Position;
use crate::membership::Membership;
use crate::message::{Envelope, Round};
use crate::{Member, NodeId};

#[derive(Default)]
pub(super) struct Election {
    /// When to bid, unless a leader is heard first.
    pub due: Duration,
    /// The term whose leader asked this node to take over.
    pub take_over: Option<u64>,
    /// The membership that an operator asked for, to be the first entry if this node wins.
    pub charter: Option<Membership>,
    /// The term that it was adopted in.
    pub charter_term: u64,
    /// The processes whose votes last elected this node, while the partition was forming.
    pub founders: Vec<u64>,
    /// Who has granted the present round.
    grants: BTreeMap<NodeId, Grant>,
    /// Rounds of real votes that have come to nothing. Each doubles the next one's time.
    failed_rounds: u32,
}

#[derive(Clone, Copy)]
struct Grant {
    trusted: bool,
    blank: bool,
    /// The voter's disk has hung or died, so a restart would make it forget the term.
    unwritten: bool,
}

/// Whether a message's term is only one that someone would bid for.
pub(super) fn is_poll(message: &RaftMessage) -> bool {
    message.msg_type == MessageType::MsgRequestPreVote
        || (message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject)
}

impl Replica {
    /// The membership that a bid is judged by.
    pub(super) fn electorate(&self) -> &Membership {
        self.election.charter.as_ref().unwrap_or(&self.membership)
    }

    /// Bids after `delay` and a little more. Voters take turns by their ids, so that they rarely
    /// split the vote.
    pub(super) fn campaign_after(&mut self, delay: Duration) {
        self.campaign_in_turn(delay, self.heartbeat() / 2);
    }

    /// The same for a follower whose leader may be lost. Commits are waiting, so turns are short,
    /// and [polls that cross](Self::weigh_rival_poll) settle who goes first.
    pub(super) fn replace_leader_after(&mut self, delay: Duration) {
        self.campaign_in_turn(delay, self.heartbeat() / 50);
    }

    fn campaign_in_turn(&mut self, delay: Duration, slot: Duration) {
        let before_me = |&id: &NodeId| id < self.me() && id != self.raft.leader_id;
        let turn = self.electorate().voters().filter(before_me).count() as u32;
        let jitter = slot * ((self.env.random)() % 512) as u32 / 1024;
        self.election.due = self.now + delay + slot * turn + jitter;
    }

    pub(super) fn leader_heard(&mut self) {
        self.election.failed_rounds = 0;
        self.replace_leader_after(self.patience());
    }

    pub(super) fn campaign_if_due(&mut self) {
        let asked = self.election.take_over == Some(self.raft.term);
        // A leader must start with its whole log on its disk.
        let durable = self.raft.raft_log.persisted == self.raft.raft_log.last_index();
        if self.leader.is_some() || !durable || !(asked || self.now >= self.election.due) {
            return;
        }
        self.election.take_over = None;
        self.election.grants.clear();
        self.campaign_after(self.heartbeat());
        let is_barred = self.removed || self.is_left_behind() || self.is_sole_no_more();
        // A sole voter wins by bidding, so it is judged now.
        let is_premature = self.objection(false).is_some()
            || (self.votes_alone() && self.witness_against(self.last()).is_some());
        let is_held_back = is_premature || self.is_sitting_out();
        if self.electorate().votes(self.me()) && !is_barred && !is_held_back {
            self.raft.campaign(if asked {
                raft::CAMPAIGN_TRANSFER
            } else {
                raft::CAMPAIGN_PRE_ELECTION
            });
            self.after_round();
        }
    }

    /// Whether its log ends where it was the only voter, though it has since heard a later leader.
    /// A node that is being filled again passes through such a log, and would elect itself.
    pub(super) fn is_sole_no_more(&self) -> bool {
        self.election.charter.is_none() && self.votes_alone() && self.raft.term > self.last().term
    }

    /// Whether the term may go to the disk. A sole voter's waits for that term's first entry, so
    /// that no crash leaves it looking like one that is [sole no more](Self::is_sole_no_more).
    pub(super) fn may_promise(&self) -> bool {
        let is_unwritten = |leader: &Leader| self.raft.raft_log.persisted < leader.first_index;
        !(self.leader.as_ref().is_some_and(is_unwritten) && self.votes_alone())
    }

    pub(super) fn votes_alone(&self) -> bool {
        self.membership.voters().eq([self.me()])
    }

    fn after_round(&mut self) {
        self.after_raft();
        self.election.grants.clear();
        if self.raft.state == StateRole::Candidate {
            self.follower = Default::default();
            self.campaign_after(self.config.timing.election * (1 << self.election.failed_rounds));
            self.election.failed_rounds = (self.election.failed_rounds + 1).min(4);
        }
    }

    /// A vote counts only in an election that began after its voter started. Otherwise a node could
    /// help elect one leader, lose its disk, and then complete an older election.
    pub(super) fn peer_restarted(&mut self, id: NodeId) {
        let bidding = matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate);
        if (bidding && self.electorate().votes(id)) || self.raft.leader_id == id {
            self.stand_down(self.raft.term);
            self.campaign_after(Duration::ZERO);
        }
    }

    pub(super) fn receive_vote(&mut self, envelope: &Envelope, round: Round, last: Position) {
        if self.is_loyal() && round != Round::TakeOver {
            return;
        }
        let (from, term) = (envelope.from, envelope.term);
        if round != Round::Poll && term == self.raft.term && self.raft.vote == from {
            // Raft would vote again. But the candidate may have led this term, and forgotten.
            return;
        }
        if !is_forced(term, last) && last < self.known_commit() {
            return;
        }
        let enough = last >= self.bar();
        // Nor can a node lead whose log has hung or failed on its way to the disk.
        let enough = enough || self.end_before_a_hang().is_some_and(|end| last >= end);
        let last = if enough { last.max(self.last()) } else { last };

        let kind = match round {
            Round::Poll => MessageType::MsgRequestPreVote,
            Round::Vote | Round::TakeOver => MessageType::MsgRequestVote,
        };
        let (index, log_term) = (last.index, last.term);
        self.step(RaftMessage { term, index, log_term, ..self.raft_message(kind, from) });

        if round != Round::Poll && self.raft.vote == from {
            self.campaign_after(self.config.timing.election);
        } else if round == Round::TakeOver
            && (term, raft::INVALID_ID) == (self.raft.term, self.raft.leader_id)
            && last < self.last()
        {
            // A failing leader had to guess who holds the most. Its heir cannot win, so this one bids.
            self.election.take_over = Some(term);
        } else if self.raft.state == StateRole::PreCandidate
            && (last, self.me()) > (self.last(), from)
        {
            // Both are polling, and the other has the better claim.
            self.stand_down(self.raft.term);
        }
        if round == Round::Poll && term > self.raft.term && self.is_bereft() {
            self.weigh_rival_poll(last);
        }
    }

    /// Another follower has given their leader up, and its log ends at `last`. If it cannot win, this
    /// one polls now: its earlier poll may have come while the other was loyal. If it can, a second
    /// bid would only split the vote.
    fn weigh_rival_poll(&mut self, last: Position) {
        let turn = self.now + self.heartbeat() / 2;
        self.election.due = if last < self.last() { self.now } else { self.election.due.max(turn) };
    }

    /// How far a candidate's log must reach, to match this one. A learner is asked only by those that
    /// have not heard of its demotion. It cannot lead, so it asks no more of them than that entry:
    /// whatever came later was saved without it.
    pub(super) fn bar(&self) -> Position {
        let learner = self.membership.seat(self.me()).filter(|seat| !seat.votes());
        learner.map_or(self.last(), |seat| seat.demoted_at)
    }

    pub(super) fn receive_voted(
        &mut self,
        envelope: &Envelope,
        round: Round,
        granted: bool,
        blank: bool,
        unwritten: bool,
    ) {
        if !granted {
            if envelope.term > self.raft.term {
                self.stand_down(envelope.term);
            }
            return;
        }
        let (kind, term) = match (self.raft.state, round) {
            (StateRole::PreCandidate, Round::Poll) => {
                (MessageType::MsgRequestPreVoteResponse, self.raft.term + 1)
            }
            (StateRole::Candidate, Round::Vote) => {
                (MessageType::MsgRequestVoteResponse, self.raft.term)
            }
            _ => return,
        };
        if envelope.term != term {
            return;
        }
        let grant = Grant { trusted: envelope.trusted, blank, unwritten };
        self.election.grants.insert(envelope.from, grant);
        if !self.has_won() {
            return;
        }
        let state = self.raft.state;
        for voter in self.election.grants.keys().copied().collect::<Vec<_>>() {
            if self.raft.state == state {
                self.step(RaftMessage { term, ..self.raft_message(kind, voter) });
            }
        }
        self.after_round();
    }

    fn grant_of(&self, id: NodeId) -> Option<Grant> {
        let own = Grant { trusted: self.trusted, blank: false, unwritten: false };
        if id == self.me() { Some(own) } else { self.election.grants.get(&id).copied() }
    }

    fn has_won(&self) -> bool {
        let trusted = |id| self.grant_of(id).is_some_and(|grant| grant.trusted);
        (self.election.charter.is_none() && self.membership.is_quorum(trusted))
            || (self.is_unanimous()
                && self.holder_of_lost_commits().is_none()
                && self.witness_against(self.last()).is_none()
                && self.objection(self.has_a_blank_vote()).is_none())
    }

    pub(super) fn has_an_unwritten_vote_of(&self, id: NodeId) -> bool {
        self.grant_of(id).is_some_and(|grant| grant.unwritten)
    }

    fn has_a_blank_vote(&self) -> bool {
        self.election.grants.values().any(|grant| grant.blank)
    }

    /// The last entry that this node knows to be committed, whether or not its own log has it.
    /// A trusted node's log is a better guide than a peer, which may have been wrongly confirmed.
    fn known_commit(&self) -> Position {
        let peers = self.peers_in_epoch().filter(|_| !self.trusted);
        let reported = peers.map(|peer| peer.report.committed);
        reported.fold(self.promise.witnessed(), Ord::max)
    }

    /// A voter, perhaps this one, that knew of commits past `end` when it began to catch up. Its own
    /// log may lack them, and with them the knowledge of who votes.
    ///
    /// A forced recovery's bid does not heed it, and that recovery's entries outrank the old ones.
    pub(super) fn witness_against(&self, end: Position) -> Option<&Member> {
        let own = (&self.config.me, self.promise.durable().witnessed);
        let voters = self.membership.voters().filter_map(|id| self.peers.get(id));
        let mut all = voters.map(|peer| (&peer.member, peer.report.witnessed)).chain([own]);
        let (witness, _) = all.find(|&(_, witnessed)| witnessed > end)?;
        self.election.charter.is_none().then_some(witness)
    }

    /// A peer, voter or not, that has committed past the end of this log.
    ///
    /// While at most one disk is lost, whoever has every vote has every commit, so this bars
    /// nobody. With two, this log may be too old to know who votes. A forced recovery is meant to
    /// drop commits, so neither its bid nor a later epoch heeds them.
    pub(super) fn holder_of_lost_commits(&self) -> Option<&Member> {
        let holder = self.peers_in_epoch().find(|peer| peer.report.committed > self.last());
        holder.map(|peer| &peer.member).filter(|_| self.election.charter.is_none())
    }

    /// Whether every voter has granted this round, and not too many of their disks are empty.
    pub(super) fn is_unanimous(&self) -> bool {
        let grants: Option<Vec<Grant>> =
            self.electorate().voters().map(|id| self.grant_of(id)).collect();
        let Some(grants) = grants else { return false };
        let blank = grants.iter().filter(|grant| grant.blank).count();
        // The term must outlive one lost disk, in any election that could follow.
        let written = grants.iter().filter(|grant| !grant.unwritten).count();
        if written < grants.len() && (written < 2 || self.electorate().is_joint()) {
            false
        } else if self.membership.is_empty() {
            // A new partition. A voter that holds anything shows that it is not new.
            blank + 1 == grants.len()
        } else {
            blank <= 1 || self.membership.forming || self.election.charter.is_some()
        }
    }
}
