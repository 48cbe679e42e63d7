//! What passes between a replica and whatever drives it.

use std::ops::Range;
use std::time::Duration;

use shardroot_store::{LogEntry, ShardId};

use crate::promise::Pledge;
use crate::{Listing, Member, Message, NodeId, Process, Question, Regions, Status};

/// Who a replica is. Its peers come from its log, or introduce themselves.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's name.
    pub cluster: String,
    /// The partition's number.
    pub partition: u32,
    /// This node.
    pub me: Member,
    /// Its process.
    pub process: Process,
    /// Its timers.
    pub timing: Timing,
    /// The most bytes of entries a second by which a follower that is fed from history catches up.
    pub replay_rate: u64,
    /// The most bytes of entries in one message, unless a single entry is larger. It is at most
    /// [`MESSAGE_BYTES`](crate::MESSAGE_BYTES).
    pub message_bytes: u64,
}

/// A replica's timers. They decide how soon a partition recovers, never whether it is right.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How often a leader calls its followers.
    pub heartbeat: Duration,
    /// The longest that a follower waits for a silent leader. It waits half of that for one whose
    /// messages have been coming on time.
    pub election: Duration,
    /// How long a voter must be away before it becomes a learner.
    pub demotion: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            election: Duration::from_millis(500),
            demotion: Duration::from_secs(5),
        }
    }
}

/// Takes an answer. It is called once, on the driver's thread, and must not block.
pub type Reply<T> = Box<dyn FnOnce(Result<T, Refusal>) + Send>;

/// Something for a replica to [`handle`](crate::Replica::handle).
pub enum Input {
    /// A message from any peer.
    Message(Message),
    /// The peer at this address has closed the last of its connections to this node, as a process
    /// does that dies. It may be wrong, late or missing, at a cost in time only.
    HungUp(String),
    /// A caller says that it cannot reach the node at this address. It may be wrong. The number
    /// tells it from other callers.
    Complaint(String, u64),
    /// Asks for the moment from which a read of this replica's store is linearizable.
    Read(Reply<()>),
    /// The same for the nodes' own upkeep, such as a backup. A partition that has only these is idle.
    OwnRead(Reply<()>),
    /// An operator's request.
    Request(Request, Reply<()>),
    /// This peer asks for part of an image. Unless that is refused, the reply is the
    /// [gear](Status::gear) that it should keep to.
    Fetching(crate::Fetcher, Reply<u32>),
    /// This peer is blank, and takes no seat until this replica
    /// [vouches](crate::Replica::vouches_for_members) for it, or the catalogue does.
    Unseated(NodeId),
    /// The driver has refused a caller, which this describes.
    Stranger(String),
    /// What the replica posted to itself, or the answer to its question.
    Internal(Internal),
}

/// News from the store, or from a job that the replica started.
pub struct Internal {
    pub(crate) incarnation: u64,
    pub(crate) news: News,
}

pub(crate) enum News {
    /// The store has queued events.
    Events,
    /// The `replica` file was written, or failed to be.
    Promised(shardroot_store::Result<Pledge>),
    /// The catalogue has answered, or will not.
    Listing { ticket: u64, listing: Listing },
    /// Old entries were read for a follower.
    History {
        follower: NodeId,
        term: u64,
        range: Range<u64>,
        entries: shardroot_store::Result<Vec<LogEntry>>,
    },
}

/// What an operator can ask for.
#[derive(Clone, Debug)]
pub enum Request {
    /// Starts the partition from this node's store. The other members must be running and empty.
    /// Done when all hold it. It is safe to repeat.
    Create(Vec<Member>),
    /// Has the leader pass its place to this node, or to any. Done when another node leads.
    HandOver(Option<NodeId>),
    /// Has a leader that is about to stop with no heir order no more commits. Done when those that it
    /// has ordered have their answers.
    WindDown,
    /// Has the leader's followers load and index their logs, before this node is stopped. Done when
    /// all that are sound have.
    WarmUp(NodeId),
    /// Asks the leader whether a node can be stopped, and moves leadership off it.
    Drain(NodeId),
    /// Asks the leader whether a node can be stopped, and has it refuse every other reservation
    /// until that node has restarted, or for ten minutes.
    Reserve {
        /// The node.
        node: NodeId,
        /// Tells a repeat of this request from another operator's.
        token: u64,
    },
    /// Ends the reservation for a node, if there is one.
    CancelReservation(NodeId),
    /// Has the leader swap a member for a new one. Done when that is recorded; the rest follows.
    Replace {
        /// The member that leaves.
        old: NodeId,
        /// The member that joins.
        new: Member,
    },
    /// The operator's word that the nodes at these addresses, which have been replaced, never again run
    /// on their directories. Only the catalogue has a use for it. Done when that is recorded.
    CallOff(Vec<String>),
    /// Gives a partition of one member two learners, which vote once both have caught up. Done
    /// when that is recorded; the rest follows.
    Grow(Vec<Member>),
    /// Gives a partition three members in the standby region. Done when that is recorded.
    AddStandbys {
        /// They.
        new: Vec<Member>,
        /// Refused unless this is the last that the leader [knows of](Process::note_regions).
        order: Regions,
    },
    /// Removes the learners of a partition in which only one node has ever voted.
    AbandonGrowth,
    /// Succeeds once a quorum has shown that this node still leads this term.
    ProveLead(u64),
    /// Has a waiting node go on with the members that it can reach. Commits that only the others
    /// held are lost.
    ForceRecover {
        /// The operator's word that the others do not run. Without it, nothing is served for
        /// [`LEASE_WAIT`](crate::LEASE_WAIT), and the reply comes once that wait has begun.
        others_are_off: bool,
        /// Callers' commits need not wait for a second voter.
        one_copy: bool,
        /// It goes on from this node's history, though a node of another answers.
        keeps_its_side: bool,
    },
    /// The same, among two or more nodes of the region that was last ordered to be active. It removes
    /// those of the other.
    TakeOver {
        /// As in a forced recovery. Without it, the takeover waits for their leases.
        others_are_off: bool,
    },
    /// Lets a doubtful election go on: no voter of this node's log has been replaced, or put back on an
    /// old disk. If one has, saved commits may be lost. Done when there is a leader.
    Confirm,
    /// The same, and a quorum of the voters that now run may elect without the rest. They have restarted,
    /// so only the operator knows that their disks have not gone back.
    ConfirmDisks,
    /// Reports a damaged shard of this node, to be fetched from a peer. Done at once.
    Repair(ShardId),
}

/// Why a read or a request was not done.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Ask the leader, which is named if it is known.
    #[error("this node does not lead its partition{}", match .0 {
        Some(leader) => format!("; ask {leader}"),
        None => String::new(),
    })]
    NotLeader(Option<Member>),
    /// Try again.
    #[error("{0}")]
    Unavailable(String),
    /// It would stop the partition or put commits at risk.
    #[error("{0}")]
    Unsafe(String),
    /// Correct the request.
    #[error("{0}")]
    Invalid(String),
    /// The partition exists, and is created only once.
    #[error("the partition has already been created")]
    AlreadyCreated,
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Send this. It may be lost, repeated or reordered, at a cost in time only.
    Send {
        /// The peer.
        to: NodeId,
        /// Where it is.
        address: String,
        /// What to send.
        message: Message,
    },
    /// Entries have stopped reaching this peer, though it answers. Give them a new connection.
    Redial(NodeId),
    /// Put this to the catalogue, and hand the replica the answer.
    AskCatalogue(Question),
    /// The role, leader, term, membership or reason to wait has changed.
    Changed(Box<Status>),
    /// Close the replica, install a peer's image and open it again. Repeated while it is needed.
    FetchImage {
        /// The peer.
        from: Member,
        /// Why.
        reason: String,
        /// Shards to fetch whole.
        damaged: Vec<ShardId>,
        /// If the store is only behind: the entry that an image must pass, to be of any use.
        past: Option<u64>,
        /// The highest term that the replica has seen.
        term: u64,
    },
    /// The replica has stopped. Close it, wait, and open it again.
    Restart {
        /// Why.
        reason: String,
        /// How long to wait.
        after: Duration,
    },
}
