//! The seam between a node's service and its copy of the store.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::{self, BoxStream};
use shardroot_replication::Attendance;
use shardroot_store::{Error, Store};
use shardroot_wire::pb;
use tonic::service::RoutesBuilder;

use crate::{Peers, hang};

/// A [read barrier](Replica::read_barrier) that many wait for.
pub type Barrier = Shared<BoxFuture<'static, Result<(), String>>>;

/// A node's copy of the store, and its place in a partition.
#[tonic::async_trait]
pub trait Replica: Send + Sync + 'static {
    /// The store, or `None` while it is closed or being replaced. Calls in progress hold clones, so
    /// whoever replaces a store must call [`Store::close`].
    fn store(&self) -> Option<Store>;

    /// This replica's part in its partition. It is asked for each batch of requests.
    fn standing(&self) -> Standing;

    /// Gives an item after [`standing`](Self::standing) or the store has changed, from now on. Whoever
    /// waits for a change notices it without that too, but later.
    fn changes(&self) -> BoxStream<'static, ()> {
        Box::pin(stream::pending())
    }

    /// Returns once the store shows everything that was saved before this call, or soon says why
    /// that cannot be known.
    async fn read_barrier(&self) -> Result<(), String>;

    /// The same for the nodes' own upkeep, which does not make a partition count as used.
    async fn own_barrier(&self) -> Result<(), String> {
        self.read_barrier().await
    }

    /// A read barrier, if one will soon be asked for together with other traffic, at next to no cost.
    fn coming_barrier(&self) -> Option<Barrier> {
        None
    }

    /// The store shows everything that was saved so long ago, if any such time is known.
    fn staleness(&self) -> Option<Duration> {
        None
    }

    /// How many microseconds its leader's wall clock is ahead of its own at least, if that soon says.
    async fn leaders_clock_lead(&self) -> Option<i64> {
        Some(0)
    }

    /// If it leads, and a region stands by: whether its partition could go on without the active one.
    async fn can_take_over(&self) -> Option<bool> {
        None
    }

    /// Returns once other partitions may be shown all that the store has now, or soon says why they
    /// may not. Nothing but a note would show that a sole voter's disk had gone back. The catalogue
    /// takes one, and so does `also_at`, the other side of a letter's delivery. It gives false if that is too
    /// full, and draws on its reserve only if this `insists`.
    async fn await_note(&self, _also_at: Option<u32>, _insists: bool) -> Result<bool, String> {
        Ok(true)
    }

    /// Its store's commit at `seq` only saved another partition's note.
    fn took_note(&self, _seq: shardroot_store::Seq) {}

    /// Whether it votes alone, and has yet to hear the note of some partition that may have its letters.
    fn may_be_on_old_disk(&self) -> bool {
        false
    }

    /// Why callers' commits must wait, even if it leads.
    fn bar_to_commits(&self) -> Option<&'static str> {
        None
    }

    /// Whether a forced recovery has left one voter, so that callers' commits wait for a second.
    fn awaits_copy(&self) -> bool {
        false
    }

    /// The damage to shards that the store had when it was closed, if it is closed now.
    fn damage_while_closed(&self) -> Vec<Error> {
        Vec::new()
    }

    /// Whether no partition counts on it, by all that it has heard: it is blank or has been replaced,
    /// or its partition has gone on without it. Such a node may never become ready.
    fn is_off_duty(&self) -> bool {
        false
    }

    /// Whether a peer is fetching this node's store.
    fn is_source(&self) -> bool {
        false
    }

    /// Whether it leads, and a voter does not keep up.
    async fn has_laggard(&self) -> bool {
        false
    }

    /// Where each partition lives. A lone node has an empty map.
    fn map(&self) -> pb::PartitionMap {
        pb::PartitionMap::default()
    }

    /// Changes after [`map`](Self::map) has, unless it is 0.
    fn map_digest(&self) -> u64 {
        0
    }

    /// The map as its cluster keeps it, which is what a backup saves.
    fn cluster_map(&self) -> Arc<pb::ClusterMap> {
        Arc::default()
    }

    /// Takes in that a caller cannot reach the node at that address. The number tells callers apart.
    fn hear_complaint(&self, _addr: String, _caller: u64) {}

    /// Takes the way to count the callers that commit here, which it weighs complaints against.
    fn count_callers_by(&self, _attendance: Attendance) {}

    /// Takes in that its disk has brought back no group that had moved away.
    fn note_vouched(&self) {}

    /// Takes in that it has a schedule of backups, to that destination.
    fn note_schedule(&self, _to: &str) {}

    /// Takes what is now wrong with its scheduled backups, if anything, to tell operators.
    fn note_backup_fault(&self, _fault: Option<String>) {}

    /// Takes why some of a leader's own work waits, or that it no longer does, to tell operators. Say so
    /// again at each try.
    fn note_wait(&self, _what: &'static str, _why: Option<String>) {}
    /// Its connections to other nodes, if it makes calls of its own. The node's service shares them.
    fn peers(&self) -> Option<Peers> {
        None
    }

    /// Adds services to the node's port. One named `Peer` needs the peer role, and any other admin.
    fn add_services(&self, _routes: &mut RoutesBuilder) {}
}

/// A replica's part in its partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// The nonce of the node's cluster, or 0 if it is in none.
    pub cluster: u64,
    /// The partition's number.
    pub partition: u32,
    /// It has no seat yet, and so no partition, whatever the number says.
    pub is_blank: bool,
    /// Rises when the number is given to new nodes.
    pub generation: u64,
    /// Leader only while the store takes commits, so that its fence is the leader's.
    pub role: pb::Role,
    /// Rises with each election.
    pub term: u64,
    /// This node's address in `members`.
    pub addr: Arc<str>,
    /// The leader's address.
    pub leader: Option<Arc<str>>,
    /// The addresses of all of the partition's nodes.
    pub members: Arc<[String]>,
    /// So many of those, at the end, are in the standby region.
    pub standbys: usize,
    /// One of those votes.
    pub is_switching: bool,
    /// Its replica knows of only one voter among those.
    pub is_sole_voter: bool,
    /// Why the replica is recovering or waiting.
    pub detail: Option<Arc<str>>,
    /// What the fetch that is under way has brought.
    pub fetched_bytes: u64,
    /// Why it fails its reads or its commits, though it leads or follows.
    pub stall: Option<Arc<str>>,
}

impl Standing {
    /// Whether no other node votes, so that none would notice if this one were on an old disk.
    pub(crate) fn is_lone(&self) -> bool {
        self.is_sole_voter || self.members.len() <= 1
    }

    /// What a standby of this `staleness` says of it. Other nodes say nothing.
    pub(crate) fn lag_ms(&self, staleness: Option<Duration>) -> Option<u64> {
        let lag = staleness.filter(|_| self.role == pb::Role::Standby)?;
        Some(lag.as_micros().div_ceil(1000) as u64)
    }

    /// Makes it down if the directory of `store` is no longer whole.
    pub(crate) fn check_directory(&mut self, store: Option<&Store>) {
        if let Some(Err(error)) = store.map(Store::check_directory) {
            (self.role, self.detail) = (pb::Role::Down, Some(error.to_string().into()));
        }
    }
}

/// The only copy of a store: it always leads.
pub struct Lone(Store);

impl Lone {
    /// Serves `store` as partition 0.
    pub fn new(store: Store) -> Self {
        Self(store)
    }
}

#[tonic::async_trait]
impl Replica for Lone {
    fn store(&self) -> Option<Store> {
        Some(self.0.clone())
    }

    fn standing(&self) -> Standing {
        let stall = hang::stall_of(&self.0);
        Standing { role: pb::Role::Leader, stall, ..Standing::default() }
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Ok(())
    }
}
