//! Changes of role. Only these touch several parts at once, so no part makes one by itself.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::Message as RaftMessage;

use super::Replica;
use crate::election::{is_poll, relief};
use crate::leader::Leader;
use crate::node::Charter;
use crate::node::epoch::{dawn, era};
use crate::{NodeId, Output, Refusal};

/// The wait before a replica that has failed is opened again.
const RESTART_DELAY: Duration = Duration::from_secs(1);

impl Replica {
    /// Lets Raft act on `message`, and carries out what it decides.
    pub(super) fn step(&mut self, message: RaftMessage) {
        if message.term > self.node.raft.term && !is_poll(&message) {
            self.stand_down(message.term);
        }
        self.node.tell_raft(message);
        self.follower.note_accepted(&self.node);
        self.after_raft();
    }

    fn after_raft(&mut self) {
        if self.node.leads() && self.leader.is_none() {
            let vouched = self.election.vouched(&self.node, &self.doubt());
            self.election.win(&self.node);
            self.leader = Some(Leader::take_office(&mut self.node, &vouched));
            self.inquiry.end();
            self.disk_watch.reset();
            self.examination.reset();
        }
        if let Err(error) = self.node.write_entries() {
            self.fail(error.to_string());
        }
        self.node.send_raft_messages();
    }

    pub(super) fn campaign_if_due(&mut self) {
        if let Some(kind) = self.election.take_due_bid(&self.node)
            && self.election.may_bid(&self.node, &self.doubt())
        {
            self.node.raft.campaign(kind);
            self.after_round();
        }
    }

    pub(super) fn after_round(&mut self) {
        self.after_raft();
        self.election.end_round(&self.node);
        if self.node.raft.state == StateRole::Candidate {
            self.follower.enter_term();
        }
    }

    pub(super) fn adopt_charter(&mut self, charter: Charter) {
        self.stand_down(charter.term);
        self.node.set_charter(Some(charter));
        self.election.campaign_at(self.node.now);
    }

    pub(super) fn drop_charter(&mut self) {
        if self.node.members.charter().is_some() {
            if self.node.raft.leader_id == raft::INVALID_ID {
                self.stand_down(self.node.raft.term);
            }
            self.node.set_charter(None);
        }
    }

    pub(super) fn hear_leader(&mut self, from: NodeId) {
        if self.node.raft.leader_id != from {
            self.node.raft.become_follower(self.node.raft.term, from);
            self.drop_charter();
        }
        self.follower.hear_leader(self.node.now);
        self.election.hear_leader(&self.node, self.follower.patience(&self.node));
    }

    /// Stops leading or bidding, and follows whoever leads `term`.
    pub(super) fn stand_down(&mut self, term: u64) {
        let node = &mut self.node;
        debug_assert!(term >= node.raft.term, "a term never falls");
        if let Some(mut leader) = self.leader.take() {
            leader.stop_serving(node);
            self.probes.stop();
            self.inquiry.end();
            self.election.campaign_after(node, node.config.timing.election);
        }
        if era(term) > era(node.raft.term) {
            // The present era's indexes and `seq`s may be given to other commits.
            self.reads.forget_answers();
        }
        if term > node.raft.term {
            self.follower.enter_term();
        }
        node.raft.become_follower(term, raft::INVALID_ID);
    }

    /// A recovery has been forced in `later`. If this node had not heard of it, its own era is over.
    pub(super) fn yield_to_era(&mut self, later: u64) {
        if dawn(later) > self.node.raft.term {
            self.stand_down(dawn(later));
        }
    }

    /// Bids for the next term. The store leads once in each: batches that it gave up must not pass for new ones.
    pub(super) fn lead_anew(&mut self) {
        self.stand_down(self.node.raft.term);
        self.election.take_over(self.node.raft.term);
        self.campaign_if_due();
    }

    /// Stands down if no heir has taken over in time, its entries reach nobody, or no quorum answers.
    pub(super) fn give_way_if_due(&mut self) {
        let now = self.node.now;
        if self.leader.as_ref().is_some_and(|it| it.has_handover_failed(now)) {
            self.examination.note_failed_handover();
            self.lead_anew();
        }
        let (Some(leader), term) = (&self.leader, self.node.raft.term) else { return };
        if leader.followers().are_out_of_reach(&self.node, self.election.times_given_way(now)) {
            tracing::warn!(term, "entries reach no follower; standing down");
            self.election.give_way(now);
            leader.name_an_heir(&mut self.node);
            self.stand_down(term);
        } else if leader.rounds().is_overdue(now) {
            tracing::warn!(term, "no quorum answers; standing down");
            self.stand_down(term);
        } else if leader.followers().have_a_suspect(&self.node) {
            tracing::info!(term, "the other voter has restarted; standing down");
            self.stand_down(term);
            self.election.campaign_after(&self.node, Duration::ZERO);
        } else if leader.is_held_up(&self.node) && relief::has_a_better_partner(&self.node) {
            tracing::warn!(term, "a learner has more than the other voter; standing down");
            self.election.outwaited = Some(term);
            self.stand_down(term);
        }
    }

    /// Bids with a learner in the other voter's place, once the catalogue has that. Says whether it tries.
    pub(super) fn relieve_if_due(&mut self) -> bool {
        let node = &self.node;
        let lags = self.election.outwaited == Some(node.last().term);
        let is_free = self.known_leader().is_none() && !self.requests.is_asked_to_force();
        let partner = relief::partner(node, lags).filter(|_| is_free);
        if let Some(charter) = node.members.charter() {
            let is_wanted = partner.is_some_and(|partner| charter.membership.votes(partner));
            if charter.relieved.is_none() {
                return false;
            } else if !is_wanted {
                self.drop_charter();
            }
        } else if let Some(partner) = partner
            && self.inquiry.list_relief(&mut self.node)
        {
            self.adopt_charter(relief::charter(&self.node, partner));
        }
        partner.is_some()
    }

    /// Stops for good. What the disk now holds is unknown, so only a new start can go on.
    pub(super) fn fail(&mut self, reason: String) {
        if self.node.failure.replace(reason.clone()).is_some() {
            return;
        }
        tracing::error!(%reason, "the replica has stopped");
        self.leader.iter().for_each(|leader| leader.name_an_heir(&mut self.node));
        self.release_messages();
        self.stand_down(self.node.raft.term);
        self.refuse_everything(&reason);
        self.node.trusted = false;
        self.node.disk.try_after_failure(&self.node.store);
    }

    /// All that a replica does after a failure.
    pub(super) fn restart_if_possible(&mut self, reason: String) {
        let node = &mut self.node;
        node.disk.heed(&node.store);
        if node.only_votes() {
            node.outbox.let_out(node.promise.durable().term);
        } else if node.disk.begin_restart() {
            node.outbox.push(Output::Restart { reason, after: RESTART_DELAY });
        }
    }

    /// Starts again if the directory's store may be readable by now, and nobody else can mend it.
    pub(super) fn retry_own_store(&mut self) {
        let stand_in = self.node.damage.stand_in.as_ref();
        if stand_in.is_some_and(|it| it.is_retry_due(self.node.now))
            && self.known_leader().is_none()
        {
            self.fail("no leader can repair its store, so it tries to read that again".into());
        }
    }

    pub(super) fn refuse_everything(&mut self, reason: &str) {
        let refusal = Refusal::Unavailable(reason.into());
        self.reads.refuse_all(&refusal);
        self.requests.refuse_all(&refusal);
    }
}
