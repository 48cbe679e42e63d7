//! Letting the Raft library act, and keeping the store and the membership in step with it.

use raft::eraftpb::{Entry, Message as RaftMessage};
use raft::storage::MemStorage;
use raft::{Raft, StateRole};
use shardroot_store::{Error, Result};

use super::follower::Follower;
use super::{Replica, election, feed};
use crate::NodeId;
use crate::log::{self, Log};
use crate::membership::Membership;

pub(super) fn new_raft<S: raft::Storage>(id: NodeId, storage: S) -> Raft<S> {
    let config = raft::Config {
        pre_vote: true,
        // Commits ride on the next entry, heartbeat or answer, which halves the messages.
        skip_bcast_commit: true,
        max_size_per_msg: feed::MESSAGE_BYTES,
        max_inflight_msgs: feed::MESSAGES_IN_FLIGHT,
        ..raft::Config::new(id)
    };
    let quiet = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, storage, &quiet).expect("the settings and the membership are sound")
}

/// The last membership in the log, and its index.
pub(super) fn read_membership(log: &Log) -> Result<(u64, Membership)> {
    let Some((index, note)) = log.note() else { return Ok(Default::default()) };
    let unknown = "the log names its members in a form that this release cannot read: upgrade it";
    Ok((index, Membership::decode(&note).ok_or_else(|| Error::Invalid(unknown.into()))?))
}

impl Replica {
    /// Lets Raft act on `message`, and carries out what it decides.
    pub(super) fn step(&mut self, message: RaftMessage) {
        if message.term > self.raft.term && !election::is_poll(&message) {
            self.stand_down(message.term);
        }
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(%error, "Raft dropped a message");
        }
        self.after_raft();
    }

    pub(super) fn after_raft(&mut self) {
        if self.raft.state == StateRole::Leader && self.leader.is_none() {
            self.take_office();
        }
        let entries = self.settle_entries();
        if !entries.is_empty() {
            self.log().append(entries.iter().map(log::to_store).collect());
            self.reread_membership(&entries);
        }
        self.send_raft_messages();
    }

    /// Moves Raft's new entries to the log's memory, and gives them.
    pub(super) fn settle_entries(&mut self) -> Vec<Entry> {
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        if let Some(last) = entries.last() {
            self.raft.mut_store().extend(&entries);
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        entries
    }

    /// Obeys the last membership in the log, after `entries` were added or took others' place.
    pub(super) fn reread_membership(&mut self, entries: &[Entry]) {
        let replaced = entries[0].index <= self.membership_index;
        if !replaced && entries.iter().all(|entry| entry.context.is_empty()) {
            return;
        }
        match read_membership(self.raft.store()) {
            Ok(found) => (self.membership_index, self.membership) = found,
            Err(error) => return self.fail(error.to_string()),
        }
        self.seat_voters();
    }

    /// Tells Raft who votes. It can only step from one configuration to the next, and a log can
    /// also lose one, so a new tracker is built and the known progress moved into it.
    pub(super) fn seat_voters(&mut self) {
        let membership = self.electorate().clone();
        let model = new_raft(self.me(), MemStorage::new_with_conf_state(membership.conf_state()));
        let mut tracker = model.prs().clone();
        for (&id, progress) in tracker.iter_mut() {
            match self.raft.prs().get(id) {
                Some(known) => progress.clone_from(known),
                None => feed::hold(progress),
            }
        }
        *self.raft.mut_prs() = tracker;
        for seat in &membership.seats {
            self.peers.add(&seat.member, &*self.env.random).member = seat.member.clone();
        }
        self.track_members();
        self.raft.post_conf_change();
    }

    /// Stops leading or bidding, and follows whoever leads `term`.
    pub(super) fn stand_down(&mut self, term: u64) {
        if self.leader.is_some() {
            self.stop_serving();
            self.leader = None;
            self.inquiry.end();
            self.campaign_after(self.config.timing.election);
        }
        if term > self.raft.term {
            self.enter_era_of(term);
            self.follower = Follower::default();
        }
        self.raft.become_follower(term, raft::INVALID_ID);
    }
}
