//! What every part of a replica works on: its store and log, its peers, its disk and the time.
//!
//! A [`Node`] knows nothing of elections, leading, following or reads. Those parts are lent it for
//! each call, and keep their own state.

mod damage;
mod disk;
pub mod epoch;
mod inbox;
pub mod lease;
mod mail;
mod memory_disk;
pub mod milestone;
mod outbox;
pub mod outgrown;
mod roster;
mod stand_in;
mod steps;
mod warmth;

use std::time::Duration;

use raft::{Raft, StateRole};
use shardroot_store::env::Env;
use shardroot_store::{Head, ReplicaLog, Result, Store};

pub(crate) use self::inbox::Inbox;
pub(crate) use self::roster::Charter;
pub(crate) use self::stand_in::{Opened, open_store};
pub use self::steps::MESSAGE_BYTES;
pub(crate) use self::steps::{MESSAGES_IN_FLIGHT, hold};

use self::damage::Damage;
use self::disk::Disk;
use self::outbox::Outbox;
use self::roster::Roster;
use self::warmth::Warmth;
use crate::log::{Log, Position};
use crate::peers::{Peer, Peers};
use crate::promise::Promise;
use crate::{Config, NodeId};

/// Stands for a vote that an earlier start may have cast.
const FORGOTTEN_VOTE: NodeId = NodeId::MAX;

pub(crate) struct Node {
    // Fixed for this start.
    pub env: Env,
    pub config: Config,
    pub store: Store,
    /// Names this start.
    pub incarnation: u64,
    pub started: Duration,

    // The log, and what it says.
    pub raft: Raft<Log>,
    pub promise: Promise,
    pub members: Roster,

    // How this node stands.
    /// Whether it has caught up since this start, and has not failed.
    pub trusted: bool,
    /// The latest era in which a peer has said that this node is no longer a member.
    removed_in: Option<u64>,
    pub damage: Damage,
    pub disk: Disk,
    pub warmth: Warmth,
    pauses: lease::Pauses,
    /// Why it has stopped.
    pub failure: Option<String>,

    // The world outside.
    pub peers: Peers,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub now: Duration,
}

impl Node {
    /// Starts as a follower of nobody, untrusted unless it has only been away to fetch an image.
    pub fn new(
        env: Env,
        config: Config,
        incarnation: u64,
        inbox: Inbox,
        (store, log, stand_in): Opened,
        promise: Promise,
    ) -> Result<Self> {
        let saved_index = log.store.bounds().saved_index;
        let members = Roster::read(&log)?;
        store.recall_compactions()?;

        let mut raft = steps::new_raft(config.me.id, log);
        raft.raft_log.commit_to(saved_index);
        raft.become_follower(
            promise.durable().term.max(raft.raft_log.last_term()),
            raft::INVALID_ID,
        );
        raft.vote = FORGOTTEN_VOTE;

        let now = env.clock.monotonic();
        let mut node = Self {
            env,
            config,
            store,
            incarnation,
            started: now,
            raft,
            promise,
            members,
            trusted: false,
            removed_in: None,
            damage: Damage::new(stand_in),
            disk: Disk::default(),
            warmth: Warmth::default(),
            pauses: lease::Pauses::default(),
            failure: None,
            peers: Peers::default(),
            inbox,
            outbox: Outbox::default(),
            now,
        };
        node.trusted |= node.config.process.claim_trust(node.raft.term, node.last());
        node.heed_members();
        Ok(node)
    }

    pub fn me(&self) -> NodeId {
        self.config.me.id
    }

    pub fn heartbeat(&self) -> Duration {
        self.config.timing.heartbeat
    }

    pub fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn log(&self) -> &ReplicaLog {
        &self.raft.store().store
    }

    pub fn last(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    /// See [`Status::last_head`](crate::Status::last_head).
    pub fn last_head(&self) -> Head {
        self.raft.store().last_head().unwrap_or_else(|| self.store.head())
    }

    /// See [`Status::saved_head`](crate::Status::saved_head). A standby is sent no other commit.
    pub fn saved_head(&self) -> Head {
        if self.members.only_stands_by(self.me()) { self.last_head() } else { self.store.head() }
    }

    pub fn committed(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { term, index }
    }

    /// The entry at `index`, if the log knows its term.
    pub fn position(&self, index: u64) -> Option<Position> {
        let term = raft::Storage::term(self.raft.store(), index).ok()?;
        Some(Position { term, index })
    }

    /// Whether the log is known not to have the entry at `position`.
    pub fn lacks(&self, position: Position) -> bool {
        position.index > self.last().index
            || self.position(position.index).is_some_and(|held| held != position)
    }

    /// How much of the log `id` is known to hold.
    pub fn matched(&self, id: NodeId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    pub fn votes_alone(&self) -> bool {
        self.members.voters().eq([self.me()])
    }

    pub fn are_members_committed(&self) -> bool {
        self.members.index() <= self.raft.raft_log.committed
    }

    pub fn are_members_settled(&self) -> bool {
        !self.members.is_joint() && self.are_members_committed()
    }

    pub fn has_catalogue(&self) -> bool {
        self.members.catalogued || self.config.process.catalogue().is_some()
    }

    /// How far a candidate's log must reach, to match this one. A learner is asked only by those that
    /// have not heard of its demotion. It cannot lead, so it asks no more of them than that entry:
    /// whatever came later was saved without it.
    pub fn bar(&self) -> Position {
        let learner = self.members.seat(self.me()).filter(|_| !self.members.may_lead(self.me()));
        learner.map_or(self.last(), |seat| seat.demoted_at)
    }

    /// Whether this node counts as an empty disk, of which a partition may have one. One that has begun
    /// to catch up does not, even if its log names no members yet: what it witnessed stands for its log.
    pub fn is_blank(&self) -> bool {
        let is_witness = !self.damage.is_stand_in() && self.promise.durable().witnessed.term > 0;
        self.members.is_empty() && !is_witness && !self.damage.is_dismantled()
    }

    /// Another node, if it has been heard lately.
    pub fn reachable(&self, id: NodeId) -> Option<&Peer> {
        self.peers.heard_within(id, self.config.timing.election, self.now)
    }

    /// Whether the voters that answer and are trusted could choose a leader by themselves.
    pub fn has_trusted_quorum(&self) -> bool {
        self.members.is_quorum(|id| match self.reachable(id) {
            Some(peer) => peer.trusted,
            None => id == self.me() && self.trusted,
        })
    }

    /// Whether the voters that answer, and whose disks hold part of the partition, are a quorum.
    pub fn has_a_quorum_of_disks(&self) -> bool {
        let has_a_disk =
            |id| id == self.me() || self.reachable(id).is_some_and(|it| !it.report.blank);
        self.members.votes(self.me()) && self.members.is_quorum(has_a_disk)
    }

    /// Whether its disk hangs or fails, or some of its data is damaged.
    pub fn has_a_bad_disk(&self) -> bool {
        self.disk.is_faulty() || self.damage.fails_reads()
    }

    /// Whether it has failed, and could not be opened again.
    pub fn only_votes(&self) -> bool {
        self.failure.is_some() && self.disk.is_dead()
    }

    /// Where the log would end after a power loss, or its commits, if the rest has hung on its way
    /// to the disk, or the disk is dead. No leader has counted this node's copy of that rest.
    pub fn end_before_a_hang(&self) -> Option<Position> {
        if !self.only_votes() && !self.disk.has_a_hung_log(self.now) {
            return None;
        }
        self.position(self.raft.raft_log.persisted.max(self.raft.raft_log.committed))
    }
}
