//! Messages in: who is heard, and which part hears them.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::Message as RaftMessage;
use shardroot_store::Bytes;

use super::Replica;
use crate::election::{Bid, Grant, is_voided_by_restart};
use crate::follower::Append;
use crate::leader::Complaint;
use crate::message::{Body, Envelope, Hello, Round};
use crate::node::Node;
use crate::node::epoch::era;
use crate::peers::Met;
use crate::probes::{Excuse, other_voters};
use crate::{Listing, Message, NodeId};

impl Replica {
    pub(super) fn receive(&mut self, message: Message) {
        let (envelope, body) = match message.decode() {
            Ok(decoded) => decoded,
            Err(stranger) => return self.node.peers.refuse(stranger, self.node.now),
        };
        if let Body::Hello(hello) = body {
            return self.receive_hello(&envelope, &hello);
        }
        if envelope.to_incarnation != self.node.incarnation
            || self.node.is_too_old(envelope.from)
            || !self.node.peers.hear(&envelope, self.node.now)
        {
            return self.node.greet(envelope.from);
        }
        if matches!(body, Body::Beat(..)) {
            self.node.ask_for_sides(&envelope);
        }
        if self.node.may_be_abandoned(envelope.from, envelope.term) {
            return;
        }
        self.node.hear_tidings(&envelope);
        match body {
            Body::Hello(_) => unreachable!("handled above"),
            Body::Vote { round, last } => {
                // The candidate may have lost time, which its first commit would lose for all.
                if let Some(time) =
                    (!self.node.only_votes()).then(|| self.node.log().tell_time()).flatten()
                {
                    self.node.send(envelope.from, Body::Time { time, leads: false });
                }
                self.receive_bid(Bid { from: envelope.from, term: envelope.term, round, last })
            }
            _ if self.node.only_votes() => {}
            Body::Time { time, leads } => {
                self.node.log().hear_time(time, leads && envelope.term >= self.node.raft.term)
            }
            // A refusal counts only for its term, below.
            Body::Voted { round, granted: true, blank, unwritten } => {
                let grant = Grant { trusted: envelope.trusted, blank, unwritten };
                self.receive_grant(&envelope, round, grant);
            }
            // Any reply tells a deposed leader of the later term.
            Body::Beat(..) if envelope.term < self.node.raft.term => {
                self.send_echo(envelope.from, 0)
            }
            _ if envelope.term < self.node.raft.term => {}
            body => {
                if envelope.term > self.node.raft.term {
                    self.stand_down(envelope.term);
                }
                match self.leader {
                    Some(_) => self.receive_as_leader(envelope.from, body),
                    None => self.receive_as_follower(envelope.from, body, message.batches),
                }
            }
        }
    }

    fn receive_as_leader(&mut self, from: NodeId, body: Body) {
        let Self { node, leader: Some(leader), examination, probes, reads, .. } = self else {
            return;
        };
        match body {
            Body::Probed { due, findings } => {
                examination.receive(node, probes, from, (due, findings))
            }
            Body::Complaint { callers } => {
                examination.hear_complaint(Complaint { follower: from, callers, at: node.now })
            }
            body => leader.receive(node, reads, from, body),
        }
    }

    fn receive_as_follower(&mut self, from: NodeId, body: Body, batches: Vec<Bytes>) {
        let node = &mut self.node;
        match body {
            Body::Beat(beat, dating) => {
                self.ages.hear(node.log(), &dating);
                if let Some(time) = node.log().tell_time().filter(|_| dating.wants_ages) {
                    node.send(from, Body::Time { time, leads: false });
                }
                node.disk.try_for(&node.store, node.raft.term, beat.trial);
                node.warmth.warm_up(&node.store, node.raft.term, beat.warm_up);
                self.hear_leader(from);
                self.follower.receive_beat(&mut self.node, &beat);
                beat.answer.into_iter().for_each(|answer| self.reads.answered(answer));
                self.send_echo(from, beat.round);
            }
            Body::Append { entries, .. } if entries.len() != batches.len() => {
                tracing::warn!(from, "dropped entries that came without their batches");
            }
            Body::Append { previous, commit, entries } => {
                self.hear_leader(from);
                let append = Append { previous, commit, heads: entries, batches };
                if let Some(append) = self.follower.admit(&self.node, append) {
                    self.take_entries(from, append);
                }
            }
            Body::Answer(answer) => {
                self.follower.learn_commit(node, answer.commit);
                self.reads.answered(answer);
            }
            Body::TakeOver => self.election.take_over(node.raft.term),
            Body::Probe { due, is_examined } => {
                let is_home = self.examination.is_home(node);
                let is_convalescent = self.examination.is_convalescent(node.now);
                self.probes.answer(node, from, (due, is_examined), is_home, is_convalescent);
            }
            Body::Probed { due, findings } => {
                _ = self.probes.receive(node.now, from, (due, findings), Excuse::None)
            }
            _ => {}
        }
    }

    /// Tells the leader, if it is the node at `address` that `caller` cannot reach.
    pub(super) fn pass_complaint_on(&mut self, address: &str, caller: u64) {
        let leader = self.standing().leading_member().filter(|it| it.address == address);
        if let Some(leader) =
            leader.filter(|_| self.leader.is_none() && other_voters(&self.node).is_some())
        {
            self.follower.complain(&mut self.node, leader.id, caller);
        }
    }

    fn send_echo(&mut self, to: NodeId, round: u64) {
        let echo = self.follower.echo(&self.node, &mut self.reads, &mut self.ages, round);
        self.node.send(to, echo);
    }

    pub(super) fn take_entries(&mut self, from: NodeId, append: Append) {
        let commit = append.commit;
        self.step(append.into_raft(&self.node, from));
        self.follower.learn_commit(&mut self.node, commit);
    }

    fn receive_bid(&mut self, bid: Bid) {
        let Some(bid) = bid.admit(&self.node, self.follower.is_loyal(&self.node)) else { return };
        self.step(bid.to_raft(&self.node));
        if self.election.yields_to(&self.node, bid) {
            self.stand_down(self.node.raft.term);
        }
        let is_rival_poll = bid.round == Round::Poll && bid.term > self.node.raft.term;
        if is_rival_poll && self.follower.is_bereft(&self.node) {
            self.election.weigh_rival_poll(&self.node, bid.last);
        }
    }

    /// Gives Raft all the votes of a round, once they are enough.
    fn receive_grant(
        &mut self,
        &Envelope { from, term, .. }: &Envelope,
        round: Round,
        grant: Grant,
    ) {
        let Some(kind) = self.election.count(&self.node, from, (term, round), grant) else {
            return;
        };
        if !self.election.ballot().has_won(&self.node, &self.doubt()) {
            return;
        }
        let state = self.node.raft.state;
        for voter in self.election.ballot().voters() {
            if self.node.raft.state == state {
                self.step(RaftMessage { term, ..self.node.raft_message(kind, voter) });
            }
        }
        self.after_round();
    }

    fn receive_hello(&mut self, envelope: &Envelope, hello: &Hello) {
        let has_answered =
            |node: &Node| node.peers.get(envelope.from).is_some_and(|it| it.bar.is_some());
        let had_answered = has_answered(&self.node);
        let (Some(met), from) = (self.node.meet(envelope, hello), envelope.from) else { return };
        let is_outgrown = self.node.peers.get(from).is_some_and(|it| self.node.is_outgrown_by(it));
        if is_outgrown && self.node.trusted {
            // It was trusted on its own word, and only a new start makes its peers forget that.
            self.node.config.process.set_sole(false);
            return self.fail(format!("it has led from an old disk, as {} shows", hello.member));
        }
        if met == Met::New {
            self.leader.iter_mut().for_each(|it| it.forget_progress(&mut self.node, from));
            if is_voided_by_restart(&self.node, from) {
                self.stand_down(self.node.raft.term);
                self.election.campaign_after(&self.node, Duration::ZERO);
            }
            self.inquiry.read_list_after(&self.node, from);
        }
        if met != Met::Unproven && !self.node.may_be_abandoned(from, hello.report.committed.term) {
            self.yield_to_era(era(hello.report.committed.term));
        }
        self.yield_to_era(self.node.config.process.era());
        // A relief that is forgotten came before its first answer. Later it may echo this node's own term.
        if !had_answered && has_answered(&self.node) && self.may_have_voted_in_a_relief(envelope) {
            self.stand_down(envelope.term);
        }
        if hello.wants_reply || met == Met::Unproven {
            self.node.send_hello(from, Some(hello.challenge), met == Met::Unproven);
        }
    }

    /// Whether a learner has a term that this node's bid would not pass. The entry of a relief in that
    /// term could yet reach it, and would outrank what this node goes on to commit.
    fn may_have_voted_in_a_relief(&self, &Envelope { from, term, .. }: &Envelope) -> bool {
        let (node, own) = (&self.node, self.node.raft.term);
        let is_ahead = term > own || (term == own && node.raft.state == StateRole::Candidate);
        node.members.is_wary()
            && is_ahead
            && era(term) == era(own)
            && node.members.charter().is_none()
            && !node.members.votes(from)
            && self.known_leader().is_none()
    }

    pub(super) fn peer_hung_up(&mut self, address: &str) {
        let leading = self.standing().leading_member();
        if self.leader.is_none() && leading.is_some_and(|it| it.address == address) {
            self.election.replace_leader_after(&self.node, Duration::ZERO);
            self.stand_down(self.node.raft.term);
        }
    }

    pub(super) fn receive_listing(&mut self, ticket: u64, listing: Listing) {
        let was_down = matches!(self.inquiry.answer(), Some(Listing::Unreachable(_)));
        if let Listing::Listed(list) = &listing {
            self.node.config.process.note_sides(list.side().into());
        }
        let is_awaited = self.inquiry.receive(&mut self.node, ticket, listing);
        let Some(leader) = self.leader.as_mut().filter(|_| is_awaited) else { return };
        if was_down && self.inquiry.list().is_some() {
            leader.note_catalogue_back();
        }
        // One that is outranked could never promote a node. This may be all that it hears of a forced recovery.
        if let Some(list) = self.inquiry.outranked_by() {
            self.stand_down(list.saved.term.max(self.node.raft.term));
        }
    }

    /// Calls on the members whose present start is unknown. A leader also calls on those that do
    /// not answer, and a node with no leader on all, so that it can say whom it waits for.
    pub(super) fn greet_the_silent(&mut self) {
        let (node, doubt) = (&self.node, self.doubt());
        let silent = |id: &NodeId| match self.known_leader() {
            None => true,
            Some(leader) if leader == node.me() => {
                node.peers.heard_within(*id, 2 * node.heartbeat(), node.now).is_none()
                    || self.leader.as_ref().is_some_and(|it| it.roll_call().awaits(node, *id))
            }
            // A log that is being filled names former members, and a spare would take its old seat.
            Some(_) if !node.trusted => false,
            Some(_) => node.peers.get(*id).is_none_or(|peer| peer.incarnation.is_none()),
        };
        let members = node.members.electorate().seats.iter().map(|seat| seat.id());
        let members = members.chain(doubt.canvassed().map(|peer| peer.member.id));
        let due: Vec<NodeId> = members.filter(|&id| id != node.me()).filter(silent).collect();
        if !node.is_removed() {
            due.into_iter().for_each(|id| self.node.greet(id));
        }
    }
}
