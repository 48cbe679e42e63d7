//! Shardroot's gRPC protocol, and the connections that carry it.
//!
//! The protocol is defined in `proto/`. This crate adds conversions to and from the store's types.

mod age;
mod call;
mod change_stream;
mod codec;
mod commit;
mod commit_batch;
mod commit_stream;
mod dial;
pub mod direct;
mod encoded;
mod feed;
mod fields;
mod history;
mod names;
mod query_stream;
mod read;
pub mod read_stream;
mod status;
mod target;
mod task;
mod tls;

use shardroot_types::{Bytes, Head, Level, Levels, Root, limits};
use tonic::Status;

pub use age::Age;
pub use call::Call;
pub use change_stream::{ChangeStream, Counted};
pub use codec::{MAX_PARTS, check_count, check_length, decode};
pub use commit::is_undecided;
pub use commit_batch::{ReceivedBatch, Sender};
pub use commit_stream::{EncodedBatch, EncodedCommit};
pub use dial::{Line, dial};
pub use encoded::Batch;
pub use feed::{parse_positions, parse_site};
pub use history::parse_cursor;
pub use names::Names;
pub use query_stream::{EncodedQuery, QueryBatch};
pub use status::{commit_status, status_of, trailers};
pub use target::{
    BULK_PING_TIMEOUT, CONNECT_TIMEOUT, CONNECTION_WINDOW, FRAME_BYTES, HEADER_LIST_BYTES,
    PEER_FRAME_BYTES, PEER_STREAM_WINDOW, PING_AFTER, PING_TIMEOUT, STREAM_WINDOW, Target, pinging,
};
pub use task::{Task, edition_in, put_edition};
pub use tls::{Grants, Right, Tls, TlsFiles, Trusted, hosts_of};

/// The messages and services of package `shardroot.v1`.
#[allow(missing_docs, clippy::all, reason = "generated")]
pub mod pb {
    tonic::include_proto!("shardroot.v1");

    /// The schema, as gRPC reflection serves it.
    pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

/// The protocol version that this release speaks.
pub const PROTOCOL_VERSION: u32 = 1;

/// The largest request. It leaves room for the framing of the largest commit.
pub const MAX_MESSAGE_BYTES: usize = limits::COMMIT_BYTES + (8 << 20);

/// A message starts with a flag byte and its length, as gRPC has it.
pub const PREFIX: usize = 5;

/// Refuses a version other than ours. A caller that gives none, which reads as 0, is accepted.
pub fn check_version(version: u32) -> Result<(), Status> {
    if version == 0 || version == PROTOCOL_VERSION {
        return Ok(());
    }
    Err(Status::failed_precondition(format!(
        "protocol version {version} does not match this release's {PROTOCOL_VERSION}: \
         upgrade the older side"
    )))
}

/// A message that decodes, but lacks a field or has one of the wrong length.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub &'static str);

impl From<Malformed> for Status {
    fn from(malformed: Malformed) -> Self {
        Status::invalid_argument(malformed.to_string())
    }
}

/// A root as the protocol carries it.
pub fn root_bytes(root: Root) -> Bytes {
    Bytes::copy_from_slice(&root.0)
}

/// The root in `bytes`.
pub fn parse_root(bytes: &[u8]) -> Result<Root, Malformed> {
    bytes.try_into().map(Root).map_err(|_| Malformed("a root must have 32 bytes"))
}

/// The head in a field that must be set.
pub fn parse_head(head: Option<&pb::Head>) -> Result<Head, Malformed> {
    let head = head.ok_or(Malformed("an answer needs a head"))?;
    Ok(Head { seq: head.seq, root: parse_root(&head.root)? })
}

/// Converts each of a repeated field's messages.
pub fn parse_all<M, T>(messages: Vec<M>) -> Result<Vec<T>, Malformed>
where
    T: TryFrom<M, Error = Malformed>,
{
    messages.into_iter().map(T::try_from).collect()
}

/// Converts each of `items` to its message.
pub fn repeated<T, M: From<T>>(items: Vec<T>) -> Vec<M> {
    items.into_iter().map(M::from).collect()
}

impl From<Head> for pb::Head {
    fn from(head: Head) -> Self {
        Self { seq: head.seq, root: root_bytes(head.root) }
    }
}

impl pb::Host {
    /// Its zone, if it was given one. Any other has its address there, and so shares no zone.
    pub fn given_zone(&self) -> Option<&str> {
        (self.zone != self.addr).then_some(&self.zone)
    }
}

impl pb::ClusterMap {
    /// What every node of the cluster is known to speak.
    pub fn level(&self) -> Level {
        Level::nearest(self.level)
    }

    /// Its regions, if one of them stands by.
    pub fn with_standby(&self) -> Option<&pb::Regions> {
        self.regions.as_ref().filter(|regions| !regions.standby.is_empty())
    }

    /// Whether `zone` is in the standby region.
    pub fn stands_by(&self, zone: &str) -> bool {
        self.regions.as_ref().is_some_and(|regions| regions.zones.iter().any(|it| it == zone))
    }
}

impl pb::Description {
    /// Those that its store has saved. With no store open, they are the lowest.
    pub fn levels(&self) -> Levels {
        Levels { floor: Level::nearest(self.floor), level: Level::nearest(self.level) }
    }

    /// Whether the node runs an earlier release than this one.
    pub fn is_old(&self) -> bool {
        Level::nearest(self.highest_level) < Level::HIGHEST
    }
}

impl pb::PartitionMap {
    /// The numbers of its partitions, but for one that is only planned and has never held anything.
    pub fn created(&self) -> Vec<u32> {
        let created = self.partitions.iter().filter(|it| it.version > 0 || it.generation > 0);
        created.map(|it| it.id).collect()
    }
}

impl pb::Role {
    /// Whether a node in this role has a store that may be read.
    pub fn serves(self) -> bool {
        matches!(self, Self::Leader | Self::Follower | Self::Standby)
    }

    /// `leader`, `follower`, `standby`, `recovering` or `down`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::Standby => "standby",
            Self::Recovering => "recovering",
            Self::Down => "down",
        }
    }
}
