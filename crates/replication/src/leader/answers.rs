//! Answering those who ask whether this node still leads, and what it has committed.

use super::Leader;
use super::rounds::Waiter;
use crate::NodeId;
use crate::message::{Answer, Body, Dating, Echo, Fitness};
use crate::node::Node;
use crate::reads::{Ask, Reads};

impl Leader {
    /// Asks for a round of heartbeats soon, and gives its number.
    pub fn next_round(&mut self) -> u64 {
        self.rounds.next(true)
    }

    pub(super) fn receive_echo(
        &mut self,
        node: &mut Node,
        reads: &mut Reads,
        from: NodeId,
        parts: (&Echo, Fitness, &Dating),
    ) {
        let ask = parts.0.ask.map(|ticket| Ask { node: from, ticket, urgent: false });
        if self.followers.receive_echo(node, &mut self.rounds, from, parts)
            && let Some(ask) = ask
        {
            self.receive_ask(node, reads, ask);
        }
    }

    /// Takes an ask that reads wait for. Those that are the nodes' own are no use of the partition.
    pub fn receive_reads(&mut self, node: &mut Node, reads: &mut Reads, ask: Ask, is_own: bool) {
        self.uses += u64::from(!is_own && !node.members.only_stands_by(ask.node));
        self.receive_ask(node, reads, ask);
    }

    fn receive_ask(&mut self, node: &mut Node, reads: &mut Reads, ask: Ask) {
        // An index means nothing to a node whose log has not been compared with this one.
        if self.followers.is_uncompared(ask.node) || node.members.seat(ask.node).is_none() {
            return;
        }
        // Both were in this term after the read began, and they often make a quorum by themselves.
        let present = |id| id == node.me() || (id == ask.node && self.followers.counts(node, id));
        if self.may_answer(node) && node.members.is_quorum(present) {
            return self.answer(node, reads, ask);
        }
        self.rounds.add_waiter(Waiter::Reader(ask));
    }

    pub fn confirm_for_store(&mut self, ticket: u64) {
        self.rounds.add_waiter(Waiter::Store { ticket });
    }

    /// Whether the commit index covers everything that earlier leaders committed.
    pub fn is_established(&self, node: &Node) -> bool {
        self.first_index <= node.raft.raft_log.committed
    }

    fn may_answer(&self, node: &Node) -> bool {
        self.is_established(node)
            && self.roll_call.is_over(node)
            && (node.has_lease() || !self.serving)
    }

    fn answer(&mut self, node: &mut Node, reads: &mut Reads, ask: Ask) {
        // Its node asks again with each heartbeat.
        if !node.has_lease()
            || node.members.guards.awaits_leases
            || (!self.serving && node.milestone_ahead().is_some())
        {
            return;
        }
        let returned = node.log().last_returned();
        let answer = Answer { ticket: ask.ticket, commit: node.raft.raft_log.committed, returned };
        if ask.node == node.me() {
            reads.answered(answer);
        } else if ask.urgent {
            node.send(ask.node, Body::Answer(answer));
        } else {
            self.followers.answer_later(ask.node, answer);
        }
    }

    /// Vouches, sends the heartbeats that are due, and answers those whose round is confirmed.
    pub fn advance_rounds(&mut self, node: &mut Node, reads: &mut Reads) {
        self.followers.vouch(node, &mut self.rounds);
        self.count_rounds(node, reads);
        self.beat_if_due(node, reads);
        // With one voter, a round is confirmed by sending it.
        self.count_rounds(node, reads);
    }

    fn count_rounds(&mut self, node: &mut Node, reads: &mut Reads) {
        let has_quorum =
            |round| node.members.is_quorum(|id| self.followers.has_confirmed(node, id, round));
        self.rounds.confirm(self.followers.rounds(), has_quorum, node.now);
        if !self.may_answer(node) {
            return;
        }
        for waiter in self.rounds.take_confirmed() {
            match waiter {
                Waiter::Store { ticket } => node.log().confirm(ticket),
                Waiter::Reader(ask) => self.answer(node, reads, ask),
            }
        }
    }

    /// Sends a round each heartbeat. In a hurry it sends one as soon as the last is confirmed,
    /// or 2 ms after it. So any number of reads share a round, and none waits for two round trips.
    fn beat_if_due(&mut self, node: &mut Node, reads: &mut Reads) {
        let is_regular = self.rounds.take_beat(node.now, node.heartbeat());
        if is_regular {
            let ask = Ask { node: node.me(), ticket: reads.ask(node.now), urgent: false };
            self.rounds.add_waiter(Waiter::Reader(ask));
        }
        if self.rounds.begin(is_regular, node.now) {
            self.followers.send_round(node, self.rounds.sent(), is_regular);
        }
    }
}
