//! Letting the Raft library act, and keeping the store and the membership in step with it.

use raft::eraftpb::{Entry, Message as RaftMessage, MessageType};
use raft::storage::MemStorage;
use raft::{Progress, Raft};
use shardroot_store::Result;

use super::{Charter, Node};
use crate::{NodeId, log};

/// The most bytes of entries in one message, unless a single entry is larger.
pub const MESSAGE_BYTES: u64 = 1 << 20;

/// The most messages that a follower has not acknowledged.
pub(crate) const MESSAGES_IN_FLIGHT: usize = 64;

pub(super) fn new_raft<S: raft::Storage>(id: NodeId, storage: S) -> Raft<S> {
    let config = raft::Config {
        pre_vote: true,
        // Commits ride on the next entry, heartbeat or answer, which halves the messages.
        skip_bcast_commit: true,
        max_size_per_msg: MESSAGE_BYTES,
        max_inflight_msgs: MESSAGES_IN_FLIGHT,
        ..raft::Config::new(id)
    };
    let quiet = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, storage, &quiet).expect("the settings and the membership are sound")
}

/// Stops Raft from sending to a follower, and from counting what it has acknowledged.
pub(crate) fn hold(progress: &mut Progress) {
    *progress = Progress::new(1, MESSAGES_IN_FLIGHT);
    progress.become_snapshot(u64::MAX);
}

impl Node {
    /// A message for Raft from `from`, in the present term.
    pub fn raft_message(&self, msg_type: MessageType, from: NodeId) -> RaftMessage {
        RaftMessage {
            msg_type,
            from,
            to: self.me(),
            term: self.raft.term,
            ..RaftMessage::default()
        }
    }

    /// Only gives Raft `message`. What it decides is for the caller to carry out.
    pub fn tell_raft(&mut self, message: RaftMessage) {
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(%error, "Raft dropped a message");
        }
    }

    /// Moves Raft's new entries to the log's memory, and gives them.
    pub fn settle_entries(&mut self) -> Vec<Entry> {
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        if let Some(last) = entries.last() {
            self.raft.mut_store().extend(&entries);
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        entries
    }

    /// Has the store write Raft's new entries, and obeys any membership among them.
    pub fn write_entries(&mut self) -> Result<()> {
        let entries = self.settle_entries();
        if !entries.is_empty() {
            self.log().append(entries.iter().map(log::to_store).collect());
            self.reread_members(&entries)?;
        }
        Ok(())
    }

    /// Obeys the last membership in the log, after `entries` were added or took others' place.
    /// Says whether that is another entry's.
    pub fn reread_members(&mut self, entries: &[Entry]) -> Result<bool> {
        let is_new = self.members.reread(self.raft.store(), entries)?;
        if is_new {
            self.heed_members();
        }
        Ok(is_new)
    }

    /// Acts on a membership that has just been read from the log.
    pub(super) fn heed_members(&mut self) {
        self.config.process.note_sides(self.side().into());
        self.seat_voters();
    }

    /// Has bids judged by `charter`, or by the log again.
    pub fn set_charter(&mut self, charter: Option<Charter>) {
        debug_assert!(!self.leads(), "a leader's members change only through its log");
        self.members.set_charter(charter);
        self.seat_voters();
    }

    /// Tells Raft who votes. It can only step from one configuration to the next, and a log can
    /// also lose one, so a new tracker is built and the known progress moved into it.
    fn seat_voters(&mut self) {
        let membership = self.members.electorate().clone();
        let model = new_raft(self.me(), MemStorage::new_with_conf_state(membership.conf_state()));
        let mut tracker = model.prs().clone();
        for (&id, progress) in tracker.iter_mut() {
            match self.raft.prs().get(id) {
                Some(known) => progress.clone_from(known),
                None => hold(progress),
            }
        }
        *self.raft.mut_prs() = tracker;
        for seat in &membership.seats {
            self.peers.add(&seat.member, &*self.env.random).member = seat.member.clone();
        }
        self.raft.post_conf_change();
    }
}
