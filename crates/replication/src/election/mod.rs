//! Choosing a leader among nodes that may have forgotten what they promised.
//!
//! A candidate needs a quorum of trusted votes, or the vote of every voter. In the second case
//! each has promised a term higher than any that it remembers, and the candidate's log is the most
//! complete of all, so one lost disk cannot hide a saved commit. Raft counts any vote that it is
//! given, so votes wait in a [`Ballot`] until one of the two rules is met.

mod ballot;
pub mod charter;
pub mod doubt;
pub mod relief;

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message as RaftMessage, MessageType};

pub(crate) use self::ballot::{Ballot, Grant, holder_of_lost_commits, witness_against};
pub(crate) use self::doubt::Doubt;

use crate::NodeId;
use crate::inquiry::Inquiry;
use crate::log::Position;
use crate::message::Round;
use crate::node::Node;
use crate::node::epoch::is_forced;
use crate::requests::Word;

/// In election timeouts: how long a leader that has given way stays out of elections.
const SIT_OUT: u32 = 6;

/// After this long, a leader that has given way is given the benefit of no more doubt than at first.
const FORGOTTEN: Duration = Duration::from_secs(3600);

/// When this node bids, and how its bids have fared.
#[derive(Default)]
pub(crate) struct Election {
    /// When to bid, unless a leader is heard first.
    due: Duration,
    /// The term whose leader asked this node to take over.
    take_over: Option<u64>,
    ballot: Ballot,
    /// Rounds of real votes that have come to nothing. Each doubles the next one's time.
    failed_rounds: u32,
    /// The processes whose votes last elected this node, while the partition was forming.
    founders: Vec<u64>,
    /// When it last gave way because its entries reached nobody, and how often it had before.
    gave_way: Option<(Duration, u32)>,
    /// The term that it gave up because the other voter lags, and a learner would do better.
    pub outwaited: Option<u64>,
}

/// Another node's request for this one's vote.
#[derive(Clone, Copy)]
pub(crate) struct Bid {
    pub from: NodeId,
    pub term: u64,
    pub round: Round,
    /// Where its log ends.
    pub last: Position,
}

/// Whether a message's term is only one that someone would bid for.
pub(crate) fn is_poll(message: &RaftMessage) -> bool {
    message.msg_type == MessageType::MsgRequestPreVote
        || (message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject)
}

/// Whether its log ends where it was the only voter, though it has since heard a later leader.
/// A node that is being filled again passes through such a log, and would elect itself.
pub(crate) fn is_sole_no_more(node: &Node) -> bool {
    node.members.charter().is_none() && node.votes_alone() && node.raft.term > node.last().term
}

/// Whether a new start of `id` ends this node's bid, or its leader's term.
///
/// A vote counts only in an election that began after its voter started. Otherwise a node could
/// help elect one leader, lose its disk, and then complete an older election.
pub(crate) fn is_voided_by_restart(node: &Node, id: NodeId) -> bool {
    let bidding = matches!(node.raft.state, StateRole::PreCandidate | StateRole::Candidate);
    (bidding && node.members.electorate().votes(id)) || node.raft.leader_id == id
}

/// The last entry that this node knows to be committed, whether or not its own log has it.
/// A trusted node's log is a better guide than a peer, which may have been wrongly confirmed.
fn known_commit(node: &Node) -> Position {
    let peers = node.peers_in_epoch().filter(|_| !node.trusted);
    let reported = peers.map(|peer| peer.report.committed);
    reported.fold(node.promise.witnessed(), Ord::max)
}

impl Bid {
    /// The bid as Raft should judge it, or `None` if it gets no answer.
    pub fn admit(self, node: &Node, is_loyal: bool) -> Option<Self> {
        let Self { from, term, round, last } = self;
        if is_loyal && round != Round::TakeOver {
            return None;
        }
        if round != Round::Poll && term == node.raft.term && node.raft.vote == from {
            // Raft would vote again. But the candidate may have led this term, and forgotten.
            return None;
        }
        if !is_forced(term, last) && last < known_commit(node) {
            return None;
        }
        let enough = last >= node.bar();
        let enough = enough || node.peers.get(from).is_some_and(|it| node.is_outgrown_by(it));
        // Nor can a node lead whose log has hung or failed on its way to the disk.
        let enough = enough || node.end_before_a_hang().is_some_and(|end| last >= end);
        let last = if enough { last.max(node.last()) } else { last };
        Some(Self { last, ..self })
    }

    pub fn to_raft(self, node: &Node) -> RaftMessage {
        let kind = match self.round {
            Round::Poll => MessageType::MsgRequestPreVote,
            Round::Vote | Round::TakeOver => MessageType::MsgRequestVote,
        };
        let (term, index, log_term) = (self.term, self.last.index, self.last.term);
        RaftMessage { term, index, log_term, ..node.raft_message(kind, self.from) }
    }
}

impl Election {
    pub fn due(&self) -> Duration {
        self.due
    }

    pub fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    /// What may stand against a win, given the catalogue's word and whether an operator has given theirs.
    pub fn doubt<'a>(&'a self, node: &'a Node, inquiry: &'a Inquiry, word: Word) -> Doubt<'a> {
        Doubt::new(node, inquiry, &self.founders, word)
    }

    pub fn campaign_at(&mut self, time: Duration) {
        self.due = time;
    }

    /// Bids no sooner than `time`.
    pub fn wait_until(&mut self, time: Duration) {
        self.due = self.due.max(time);
    }

    /// Bids after `delay` and a little more. Voters take turns by their ids, so that they rarely
    /// split the vote.
    pub fn campaign_after(&mut self, node: &Node, delay: Duration) {
        self.campaign_in_turn(node, delay, node.heartbeat() / 2);
    }

    /// The same for a follower whose leader may be lost. Commits are waiting, so turns are short,
    /// and [polls that cross](Self::weigh_rival_poll) settle who goes first.
    pub fn replace_leader_after(&mut self, node: &Node, delay: Duration) {
        self.campaign_in_turn(node, delay, node.heartbeat() / 50);
    }

    fn campaign_in_turn(&mut self, node: &Node, delay: Duration, slot: Duration) {
        let before_me = |&id: &NodeId| id < node.me() && id != node.raft.leader_id;
        let turn = node.members.electorate().voters().filter(before_me).count() as u32;
        let jitter = slot * ((node.env.random)() % 512) as u32 / 1024;
        self.due = node.now + delay + slot * turn + jitter;
    }

    /// Bids once the leader that was just heard has been silent for `patience`.
    pub fn hear_leader(&mut self, node: &Node, patience: Duration) {
        self.failed_rounds = 0;
        self.replace_leader_after(node, patience);
    }

    /// Bids at once, and with no poll, unless `term` has ended by then.
    pub fn take_over(&mut self, term: u64) {
        self.take_over = Some(term);
    }

    /// If a bid is due, sets the time of the next, and gives Raft's name for its kind.
    pub fn take_due_bid(&mut self, node: &Node) -> Option<&'static [u8]> {
        let asked = self.take_over == Some(node.raft.term);
        // A leader must start with its whole log on its disk.
        let durable = node.raft.raft_log.persisted == node.raft.raft_log.last_index();
        if node.leads() || !durable || !(asked || node.now >= self.due) {
            return None;
        }
        (self.take_over, self.ballot) = (None, Ballot::default());
        self.campaign_after(node, node.heartbeat());
        Some(if asked { raft::CAMPAIGN_TRANSFER } else { raft::CAMPAIGN_PRE_ELECTION })
    }

    pub fn may_bid(&self, node: &Node, doubt: &Doubt<'_>) -> bool {
        let is_barred = node.is_removed() || node.is_left_behind() || is_sole_no_more(node);
        let is_old = !node.members.has_an_operators_charter()
            && node.milestone_beyond(node.last()).is_some();
        // A sole voter wins by bidding, so it is judged now.
        let is_premature = doubt.objection(false).is_some()
            || (node.votes_alone() && witness_against(node, node.last()).is_some());
        let is_held_back = is_premature || self.is_sitting_out(node);
        node.members.electorate().may_lead(node.me()) && !is_barred && !is_old && !is_held_back
    }

    /// Counts a vote, if it is for the present round, and gives Raft's name for such votes.
    pub fn count(
        &mut self,
        node: &Node,
        from: NodeId,
        (term, round): (u64, Round),
        grant: Grant,
    ) -> Option<MessageType> {
        let (kind, wanted) = match (node.raft.state, round) {
            (StateRole::PreCandidate, Round::Poll) => {
                (MessageType::MsgRequestPreVoteResponse, node.raft.term + 1)
            }
            (StateRole::Candidate, Round::Vote) => {
                (MessageType::MsgRequestVoteResponse, node.raft.term)
            }
            _ => return None,
        };
        (term == wanted).then(|| {
            self.ballot.add(node, from, grant);
            kind
        })
    }

    /// Raft has gone on to another round, or has won.
    pub fn end_round(&mut self, node: &Node) {
        self.ballot = Ballot::default();
        if node.raft.state == StateRole::Candidate {
            self.campaign_after(node, node.config.timing.election * (1 << self.failed_rounds));
            self.failed_rounds = (self.failed_rounds + 1).min(4);
        }
    }

    /// The voters that this round vouches for, now that it is won.
    pub fn vouched(&self, node: &Node, doubt: &Doubt<'_>) -> Vec<NodeId> {
        self.ballot.vouched(node, doubt)
    }

    /// Takes note of a win.
    pub fn win(&mut self, node: &Node) {
        debug_assert!(node.members.electorate().votes(node.me()), "only a voter is elected");
        self.founders = doubt::processes_forming(node, node.members.electorate()).collect();
    }

    /// Raft has judged another node's `bid`. Says whether this node must give up its own poll.
    pub fn yields_to(&mut self, node: &Node, Bid { from, term, round, last }: Bid) -> bool {
        if round != Round::Poll && node.raft.vote == from {
            self.campaign_after(node, node.config.timing.election);
            false
        } else if round == Round::TakeOver
            && (term, raft::INVALID_ID) == (node.raft.term, node.raft.leader_id)
            && last < node.last()
        {
            // A failing leader had to guess who holds the most. Its heir cannot win, so this one bids.
            self.take_over(term);
            false
        } else {
            // Both are polling, and the other has the better claim.
            node.raft.state == StateRole::PreCandidate && (last, node.me()) > (node.last(), from)
        }
    }

    /// Another follower has given their leader up, and its log ends at `last`. If it cannot win, this
    /// one polls now: its earlier poll may have come while the other was loyal. If it can, a second
    /// bid would only split the vote.
    pub fn weigh_rival_poll(&mut self, node: &Node, last: Position) {
        let turn = node.now + node.heartbeat() / 2;
        self.due = if last < node.last() { node.now } else { self.due.max(turn) };
    }

    /// How often it has lately given way, as a leader whose entries reached nobody.
    pub fn times_given_way(&self, now: Duration) -> u32 {
        let lately = self.gave_way.filter(|&(at, _)| now < at + FORGOTTEN);
        lately.map_or(0, |(_, times)| times + 1)
    }

    pub fn give_way(&mut self, now: Duration) {
        self.gave_way = Some((now, self.times_given_way(now)));
    }

    /// Whether it has just given way. Its log is the longest, so it would win again.
    fn is_sitting_out(&self, node: &Node) -> bool {
        let span = SIT_OUT * node.config.timing.election;
        self.gave_way.is_some_and(|(at, _)| node.now < at + span)
    }
}
