//! Rounds of heartbeats, which show that a leader's term still stands.
//!
//! A follower that echoes a round had promised no later term when it did. One numbering serves all
//! who need to know that: reads, empty commits, vouching for a node, and the leader itself.

use super::Replica;
use super::leader::{Leader, Tracked};
use super::reads::Ask;
use crate::NodeId;
use crate::message::{Answer, Beat, Body, Echo, Verdict};

/// Who waits for a round to be confirmed.
pub(super) enum Waiter {
    Store { ticket: u64 },
    Reader(Ask),
}

impl Waiter {
    pub fn is_reader_on(&self, node: NodeId) -> bool {
        matches!(self, Waiter::Reader(ask) if ask.node == node)
    }
}

impl Replica {
    /// Asks for a round of heartbeats soon, and gives its number.
    pub(super) fn next_round(&mut self) -> u64 {
        let Some(leader) = &mut self.leader else { return 0 };
        leader.hurry = true;
        leader.round + 1
    }

    /// Whether the word of `id` counts. A node that is vouched for cannot have promised a later
    /// term and forgotten it, though it may not vote until it has caught up.
    fn counts(&self, id: NodeId) -> bool {
        let tracked = self.leader.as_ref().and_then(|leader| leader.followers.get(&id));
        tracked.is_some_and(|tracked| {
            tracked.vouch.is_some() || self.peers.get(id).is_some_and(|peer| peer.trusted)
        })
    }

    pub(super) fn has_confirmed(&self, id: NodeId, round: u64) -> bool {
        let answered = |leader: &Leader| self.counts(id) && leader.followers[&id].round >= round;
        id == self.me() || self.leader.as_ref().is_some_and(answered)
    }

    pub(super) fn receive_echo(&mut self, from: NodeId, echo: &Echo) {
        let (now, trusted) = (self.now, self.peers.get(from).is_some_and(|peer| peer.trusted));
        let Some(leader) = &mut self.leader else { return };
        let Some(tracked) = leader.followers.get_mut(&from) else { return };
        tracked.round = tracked.round.max(echo.round);
        tracked.damaged |= echo.damaged;
        if trusted {
            tracked.useful = now;
        }
        if tracked.met.is_none() {
            tracked.met = Some(leader.round + 1);
            leader.hurry |= !trusted;
        }
        if self.counts(from) {
            self.check_feed(from, echo);
        }
        if let Some(ticket) = echo.ask {
            self.receive_ask(Ask { node: from, ticket, urgent: false });
        }
    }

    pub(super) fn receive_ask(&mut self, ask: Ask) {
        let node = ask.node;
        // An index means nothing to a node whose log has not been compared with this one.
        if self.tracked(node).is_some_and(|tracked| tracked.verdict != Verdict::Follow)
            || self.membership.seat(node).is_none()
        {
            return;
        }
        // Both were in this term after the read began, and they often make a quorum by themselves.
        let present = |id| id == self.me() || (id == node && self.counts(id));
        if self.is_established() && self.membership.is_quorum(present) {
            return self.answer(ask);
        }
        self.await_round(Waiter::Reader(ask));
    }

    pub(super) fn confirm_for_store(&mut self, ticket: u64) {
        self.await_round(Waiter::Store { ticket });
    }

    fn await_round(&mut self, waiter: Waiter) {
        if let Some(leader) = &mut self.leader {
            leader.hurry |= !matches!(waiter, Waiter::Reader(Ask { urgent: false, .. }));
            leader.waiting.push_back((leader.round + 1, waiter));
        }
    }

    /// Whether the commit index covers everything that earlier leaders committed.
    fn is_established(&self) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| leader.first_index <= self.raft.raft_log.committed)
    }

    fn answer(&mut self, Ask { node, ticket, urgent }: Ask) {
        let returned = self.log().last_returned();
        let answer = Answer { ticket, commit: self.raft.raft_log.committed, returned };
        if node == self.me() {
            self.reads.answered(answer);
        } else if urgent {
            self.send(node, Body::Answer(answer));
        } else if let Some(tracked) = self.tracked(node) {
            tracked.answer = Some(answer);
        }
    }

    /// Vouches for each starting node once every other voter has confirmed this term. A majority
    /// is not enough: the node itself may have helped to elect a later leader, and forgotten.
    pub(super) fn vouch(&mut self) {
        let Some(leader) = &self.leader else { return };
        let confirmed = |(&id, tracked): (&NodeId, &Tracked)| {
            let round = tracked.met.filter(|_| !self.counts(id))?;
            let mut others = self.membership.voters().filter(|&voter| voter != id);
            others.all(|voter| self.has_confirmed(voter, round)).then_some(id)
        };
        let last_index = self.raft.raft_log.last_index();
        for id in leader.followers.iter().filter_map(confirmed).collect::<Vec<_>>() {
            if let Some(tracked) = self.tracked(id) {
                tracked.vouch = Some(last_index);
            }
            self.next_round();
        }
    }

    pub(super) fn count_rounds(&mut self) {
        let Some(leader) = &self.leader else { return };
        let rounds = leader.followers.values().map(|tracked| tracked.round).chain([leader.round]);
        let confirmed = rounds
            .filter(|&round| round > leader.confirmed)
            .filter(|&round| self.membership.is_quorum(|id| self.has_confirmed(id, round)))
            .max();
        let (established, until) =
            (self.is_established(), self.now + 2 * self.config.timing.election);
        let Some(leader) = &mut self.leader else { return };
        if let Some(round) = confirmed {
            (leader.confirmed, leader.quorum_until) = (round, until);
        }
        let due =
            leader.waiting.partition_point(|&(round, _)| established && round <= leader.confirmed);
        for (_, waiter) in leader.waiting.drain(..due).collect::<Vec<_>>() {
            match waiter {
                Waiter::Store { ticket } => self.log().confirm(ticket),
                Waiter::Reader(ask) => self.answer(ask),
            }
        }
    }

    /// Sends a round each heartbeat. In a hurry it sends one as soon as the last is confirmed, so
    /// any number of reads share one round trip.
    pub(super) fn beat_if_due(&mut self) {
        let Some(leader) = &mut self.leader else { return };
        let regular = self.now >= leader.next_beat;
        if regular {
            leader.next_beat = self.now + self.config.timing.heartbeat;
            leader.marks = [leader.marks[1], self.raft.raft_log.committed];
            let ask =
                Ask { node: self.config.me.id, ticket: self.reads.ask(self.now), urgent: false };
            leader.waiting.push_back((leader.round + 1, Waiter::Reader(ask)));
        } else if !(leader.hurry && leader.confirmed == leader.round) {
            return;
        }
        (leader.round, leader.hurry) = (leader.round + 1, false);
        for id in leader.followers.keys().copied().collect::<Vec<_>>() {
            // A silent node gets only the regular rounds, so that nothing piles up for it.
            if regular || self.peers.heard_within(id, 2 * self.heartbeat(), self.now).is_some() {
                self.send_beat(id);
            }
        }
        if regular {
            self.shift_gear();
        }
    }

    pub(super) fn send_beat(&mut self, to: NodeId) {
        let Some(Leader { round, followers, .. }) = &mut self.leader else { return };
        let Some(tracked) = followers.get_mut(&to) else { return };
        let (round, vouch, verdict) = (*round, tracked.vouch, tracked.verdict);
        let answer = tracked.answer.take();
        let (commit, returned) = (self.committed(), self.log().returned());
        self.send(to, Body::Beat(Beat { round, commit, returned, vouch, verdict, answer }));
    }
}
