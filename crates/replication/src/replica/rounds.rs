//! Rounds of heartbeats, which show that a leader's term still stands.
//!
//! A follower that echoes a round had promised no later term when it did. One numbering serves all
//! who need to know that: reads, empty commits, vouching for a node, and the leader itself.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use super::leader::{Leader, Tracked};
use super::reads::Ask;
use crate::NodeId;
use crate::message::{Answer, Beat, Body, Echo, Fitness, Verdict};

/// One leader's rounds.
pub(super) struct Rounds {
    /// The last round that was sent, and the last that a quorum answered.
    sent: u64,
    confirmed: u64,
    /// Who waits for which round.
    waiting: VecDeque<(u64, Waiter)>,
    /// Someone should not have to wait for the next regular round.
    hurry: bool,
    /// When that is due.
    pub next_beat: Duration,
    /// How long the leader may go without a confirmed round, and when that time is up.
    patience: Duration,
    quorum_until: Duration,
}

/// Who waits for a round to be confirmed.
enum Waiter {
    Store { ticket: u64 },
    Reader(Ask),
}

impl Rounds {
    pub fn new(now: Duration, election: Duration) -> Self {
        let patience = 2 * election;
        Self {
            sent: 0,
            confirmed: 0,
            waiting: VecDeque::new(),
            hurry: false,
            next_beat: now,
            patience,
            quorum_until: now + patience,
        }
    }

    /// The number of the next round. With `hurry`, that comes soon.
    fn next(&mut self, hurry: bool) -> u64 {
        self.hurry |= hurry;
        self.sent + 1
    }

    fn add_waiter(&mut self, waiter: Waiter) {
        let round = self.next(!matches!(waiter, Waiter::Reader(Ask { urgent: false, .. })));
        self.waiting.push_back((round, waiter));
    }

    pub fn forget_readers_on(&mut self, node: NodeId) {
        self.waiting.retain(|(_, it)| !matches!(it, Waiter::Reader(ask) if ask.node == node));
    }

    /// Begins a round if it is `regular`, or if there is a hurry and the last is confirmed.
    fn begin(&mut self, regular: bool) -> bool {
        let begins = regular || (self.hurry && self.confirmed == self.sent);
        if begins {
            (self.sent, self.hurry) = (self.sent + 1, false);
        }
        begins
    }

    fn confirm(&mut self, round: u64, now: Duration) {
        (self.confirmed, self.quorum_until) = (round, now + self.patience);
    }

    /// Takes those whose round is confirmed.
    fn take_confirmed(&mut self) -> Vec<Waiter> {
        let due = self.waiting.partition_point(|&(round, _)| round <= self.confirmed);
        self.waiting.drain(..due).map(|(_, waiter)| waiter).collect()
    }

    /// Whether no quorum has answered for so long that the leader must stand down.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.quorum_until
    }

    /// Gives a quorum at least until `time` to answer.
    pub fn wait_until(&mut self, time: Duration) {
        self.quorum_until = self.quorum_until.max(time);
    }
}

impl Replica {
    /// Asks for a round of heartbeats soon, and gives its number.
    pub(super) fn next_round(&mut self) -> u64 {
        self.leader.as_mut().map_or(0, |leader| leader.rounds.next(true))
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

    pub(super) fn receive_echo(&mut self, from: NodeId, echo: &Echo, fitness: Fitness) {
        self.watch_flow(from, echo, fitness);
        let (now, trusted) = (self.now, self.peers.get(from).is_some_and(|peer| peer.trusted));
        let Some(leader) = &mut self.leader else { return };
        let Some(tracked) = leader.followers.get_mut(&from) else { return };
        tracked.round = tracked.round.max(echo.round);
        tracked.gauge.hear(echo);
        tracked.damaged_since = echo.damaged.then(|| tracked.damaged_since.unwrap_or(now));
        // One that is sent for an image, and cannot close its store, goes on answering.
        if trusted && matches!(tracked.verdict, Verdict::Pending | Verdict::Follow) {
            tracked.useful = now;
        }
        tracked.met.get_or_insert_with(|| leader.rounds.next(!trusted));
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
            leader.rounds.add_waiter(waiter);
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
        let Rounds { sent, confirmed, .. } = leader.rounds;
        let rounds = leader.followers.values().map(|tracked| tracked.round).chain([sent]);
        let confirmed = rounds
            .filter(|&round| round > confirmed)
            .filter(|&round| self.membership.is_quorum(|id| self.has_confirmed(id, round)))
            .max();
        let established = self.is_established();
        let Some(Leader { rounds, .. }) = &mut self.leader else { return };
        if let Some(round) = confirmed {
            rounds.confirm(round, self.now);
        }
        if !established {
            return;
        }
        for waiter in rounds.take_confirmed() {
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
        let regular = self.now >= leader.rounds.next_beat;
        if regular {
            leader.rounds.next_beat = self.now + self.config.timing.heartbeat;
            leader.marks.rotate_right(1);
            leader.marks[0] = self.raft.raft_log.committed;
            let ask =
                Ask { node: self.config.me.id, ticket: self.reads.ask(self.now), urgent: false };
            leader.rounds.add_waiter(Waiter::Reader(ask));
        }
        if !leader.rounds.begin(regular) {
            return;
        }
        let round = leader.rounds.sent;
        for id in leader.followers.keys().copied().collect::<Vec<_>>() {
            // A silent node gets only the regular rounds, so that nothing piles up for it.
            if regular || self.peers.heard_within(id, 2 * self.heartbeat(), self.now).is_some() {
                self.send_beat(id);
            }
        }
        if regular {
            self.shift_gear();
            self.take_turns(round);
            self.heed_room();
        }
    }

    pub(super) fn send_beat(&mut self, to: NodeId) {
        let Some(Leader { rounds, followers, .. }) = &mut self.leader else { return };
        let Some(tracked) = followers.get_mut(&to) else { return };
        let (round, vouch, verdict) = (rounds.sent, tracked.vouch, tracked.verdict);
        let answer = tracked.answer.take();
        let (commit, returned) = (self.committed(), self.log().returned());
        let dating = self.dating_for(to).unwrap_or_default();
        let (trial, warm_up) = (self.trial_round(), self.warm_up_for(to));
        let beat = Beat { round, commit, returned, vouch, verdict, trial, warm_up, answer };
        self.send(to, Body::Beat(beat, dating));
    }
}
