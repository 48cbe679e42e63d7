//! A node as a member of a cluster.
//!
//! `shardroot-replication` decides what a replica does, and `shardroot-control` what its map means. This
//! module does it, and everything around it that needs a socket, a file or a timer.
//!
//! | File | Job |
//! |---|---|
//! | `seat`, `admission` | Which node a directory belongs to, and whether a blank one may become it |
//! | `life` | Opens the store, and opens it again after a failure or a fetch |
//! | `lone` | Serves the only copy, until it grows to three |
//! | `driver`, `sync_watch`, `core_watch` | Feeds the replica its inputs, and carries out its outputs |
//! | `rides` | When a busy follower asks for its read barriers |
//! | `hello`, `link`, `peer`, `metered` | Connections to and from other nodes |
//! | `transfer`, `source` | Fetches what a store lacks from a peer, and serves it to one |
//! | `map`, `gossip`, `zones` | Where every partition lives, and where its leader should |
//! | `level`, `releases` | When an upgrade has reached them all, and whose calls are refused from then on |
//! | `catalogue`, `lone_listing` | Who may vote in each |
//! | `notes`, `old_disk` | How far each has come, and a lone store that has gone back |
//! | `control`, `relay` | The operator's requests |
//! | `restore`, `founding` | Fills a blank node's directory from a backup, and starts a partition from it |

mod admission;
pub(crate) mod catalogue;
mod control;
mod core_watch;
mod driver;
pub(crate) mod files;
mod founding;
mod power;

mod gossip;
mod hello;
mod level;
mod life;
mod link;
mod lone;
mod lone_listing;
pub mod map;
mod metered;
mod notes;
mod old_disk;
mod peer;
mod relay;
pub(crate) mod releases;
mod restore;
mod rides;
mod seat;
mod source;
mod survivor;
mod sync_watch;
mod transfer;
mod waits;
mod zones;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use shardroot_control::claims::Claims;
use shardroot_control::regions;
use shardroot_replication::{Attendance, Freshness, Input, Process, Reply};
use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::{Error, Head, Level, Levels, Options, Result, ShardId, Store, watermark};
use shardroot_wire::Tls;
use shardroot_wire::pb::cluster_server::ClusterServer;
use shardroot_wire::pb::peer_server::PeerServer;
use shardroot_wire::pb::{self, Role, Seat};
use tokio::sync::{Mutex, RwLock, SetOnce, watch};
use tonic::Status;
use tonic::service::RoutesBuilder;

use crate::{Peers, Replica, Standing};
use driver::Inbox;
use map::MapFile;
use metered::Metered;

pub use seat::seat_of;

/// The largest message between nodes: a batch with the largest commit, or a page of an image.
const PEER_MESSAGE_BYTES: usize = 256 << 20;

/// What a node needs to be told in order to take part in a cluster.
#[derive(Clone, Default)]
pub struct Settings {
    /// The cluster's name. `None` for a node that serves [alone](Member::alone).
    pub cluster: Option<String>,
    /// The `HOST:PORT` that others reach this node at. It is also the node's name.
    pub advertise: String,
    /// What the node dials its peers with.
    pub tls: Option<Tls>,
    /// The most bytes a second to fetch when catching up from an image.
    pub fetch_rate: u64,
    /// The zone to keep leaders in. With none, they are spread over the zones.
    pub lead_in: Option<String>,
    /// The zone that it is in, for a command that places blank nodes.
    pub zone: Option<String>,
}

/// A node of a cluster. Give it to a listener to serve, and [`run`](Self::run) it.
pub struct Member(Arc<Shared>);

/// What all of a member's tasks share.
struct Shared {
    settings: Settings,
    peers: Peers,
    env: Env,
    options: Options,
    process: Process,
    /// Empty while the node is blank.
    seat: SetOnce<Seat>,
    /// Held while a seat is being taken, or a lone store enrolled.
    seating: Mutex<()>,
    /// Written while a store is readied to found a partition. Half way, the node is neither blank nor seated.
    founding: RwLock<()>,
    /// Set once a lone store is ready for a replica to adopt it.
    enrolled: SetOnce<()>,
    lone_listing: lone_listing::LoneListing,
    notes: notes::Notes,
    old_disk: old_disk::OldDisk,
    /// Why a store in no cluster is no longer served. The process stays, since a supervisor would
    /// start it again, and it would serve until the next call.
    outgrown: SetOnce<String>,
    /// Set when the node stops because its directory must never serve again.
    left_over: SetOnce<()>,
    concession: survivor::Concession,
    /// Spares each commit a look at the map.
    witnessed: SetOnce<()>,
    restoring: restore::Restoring,
    claims: parking_lot::Mutex<Claims>,
    map: MapFile,
    view: watch::Sender<View>,
    /// The damaged shards of the store that was last open, until an image repairs them.
    damage: parking_lot::Mutex<BTreeMap<ShardId, Error>>,
    backup_to: SetOnce<String>,
    /// See [`Replica::count_callers_by`].
    attendance: SetOnce<Attendance>,
    /// See [`Replica::note_vouched`].
    vouched: SetOnce<()>,
    /// See [`Replica::note_backup_fault`].
    backup_fault: parking_lot::Mutex<Option<String>>,
    /// See [`Replica::note_wait`].
    waits: waits::Waits,
    /// See [`Metered`].
    received: Arc<AtomicU64>,
    /// The bytes that have come on the connections of this node's own fetches.
    fetched: Arc<AtomicU64>,
    /// The roots that peers are fetching.
    pins: source::Pins,
    /// Set when the node is told to stop. A leader still needs its links, to hand over.
    stopping: SetOnce<()>,
    /// Set when it has stopped.
    closed: SetOnce<()>,
}

/// The node's state, for those who do not drive it.
#[derive(Default)]
struct View {
    standing: Standing,
    /// `None` while the store is closed.
    store: Option<Store>,
    /// `None` then too, and while the store is a lone one.
    inbox: Option<Inbox>,
    /// How current that store is.
    freshness: Freshness,
    /// The partition's nodes, while this one leads them.
    leads: Option<Vec<pb::Host>>,
    /// See [`shardroot_replication::Status::awaits_copy`].
    awaits_copy: bool,
    /// See [`shardroot_replication::Status::levels`]. They say which peers are heard.
    levels: Levels,
}

impl Member {
    /// Reads which node `env`'s directory belongs to, and refuses it if that is another.
    pub fn open(env: Env, options: Options, settings: Settings) -> Result<Self> {
        let shared = Shared {
            seat: SetOnce::new_with(seat::load(&*env.disk, &settings)?),
            seating: Mutex::default(),
            backup_to: SetOnce::new(),
            attendance: SetOnce::new(),
            vouched: SetOnce::new(),
            backup_fault: Default::default(),
            waits: Default::default(),
            founding: RwLock::default(),
            enrolled: SetOnce::new(),
            lone_listing: lone_listing::LoneListing::default(),
            notes: notes::Notes::default(),
            old_disk: old_disk::OldDisk::default(),
            outgrown: SetOnce::new(),
            left_over: SetOnce::new(),
            concession: survivor::Concession::default(),
            witnessed: SetOnce::new(),
            process: Process::new((env.random)(), Level::LOWEST),
            restoring: restore::Restoring::default(),
            claims: Default::default(),
            map: MapFile::open(env.disk.clone())?,
            view: watch::Sender::default(),
            damage: parking_lot::Mutex::default(),
            received: Arc::default(),
            fetched: Arc::default(),
            pins: source::Pins::default(),
            stopping: SetOnce::new(),
            closed: SetOnce::new(),
            peers: Peers::new(settings.tls.clone()),
            settings,
            env,
            options: Options { create: false, ..options },
        };
        shared.seat.get().inspect(|seat| seat::label(&shared, seat));
        let starting = shared.seat.initialized().then(|| "it is starting".to_owned());
        shared.show_closed(starting.unwrap_or_else(|| shared.blank_detail()));
        Ok(Self(Arc::new(shared)))
    }

    /// Serves `store`, which was opened with `options`, in no cluster. It joins one if it grows.
    /// Until then, [`Settings::advertise`] is the address that it listens on.
    pub fn alone(store: Store, options: Options, settings: Settings) -> Result<Self> {
        let member = Self::open(store.env().clone(), options, settings)?;
        let standing = Standing { role: Role::Leader, ..Standing::default() };
        member.0.view.send_replace(View { standing, store: Some(store), ..View::default() });
        Ok(member)
    }

    /// Whether it serves a store that is no replica.
    fn is_alone(&self) -> bool {
        self.0.view.borrow().is_alone()
    }

    async fn barrier(&self, read: fn(Reply<()>) -> Input) -> Result<(), String> {
        if let Some(dispute) = self.0.dispute() {
            return Err(dispute.into());
        } else if self.is_alone() {
            return Ok(());
        }
        let inbox = self.0.inbox().map_err(|status| status.message().to_owned())?;
        inbox.ask(read).await.map_err(|refusal| refusal.to_string())
    }

    /// Whether it saves commits with no peer's help, and so has no peer to leave its callers to.
    pub fn commits_alone(&self) -> bool {
        let view = self.0.view.borrow();
        view.is_alone() || (view.standing.is_sole_voter && view.leads.is_some())
    }

    /// Runs the node until `stop` ends, then hands over its leadership and closes its store. It
    /// fails sooner if the node cannot go on without an operator.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let mut life = std::pin::pin!(life::live(&self.0));
        let ended = tokio::select! {
            ended = &mut life => ended,
            never = seat::keep_label(&self.0) => match never {},
            never = lone::watch_reads(&self.0) => match never {},
            () = stop => {
                let _ = self.0.stopping.set(());
                life.await
            }
        };
        let _ = self.0.closed.set(());
        ended
    }

    /// Whether [`run`](Self::run) has failed because the partition was retired, or went on without
    /// this directory. No restart can mend that.
    pub fn is_left_over(&self) -> bool {
        self.0.left_over.initialized()
    }

    /// Waits until the node can serve, and gives its root.
    pub async fn ready(&self) -> Head {
        let mut views = self.0.view.subscribe();
        let serving = views.wait_for(|view| view.serving().is_some()).await;
        let store = serving.ok().and_then(|view| view.store.clone()).expect("it serves");
        // Observers turn fresh with a heartbeat, unless a crash left a root that nobody returned.
        let files = Files::new(self.0.env.disk.clone(), 1);
        let fresh = async {
            while !matches!(watermark::read(&files), Ok(Some(mark)) if mark.as_of.is_some()) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        if !self.is_alone() {
            let _ = tokio::time::timeout(Duration::from_secs(1), fresh).await;
        }
        store.head()
    }
}

#[tonic::async_trait]
impl Replica for Member {
    fn store(&self) -> Option<Store> {
        self.0.view.borrow().store.clone()
    }

    fn standing(&self) -> Standing {
        self.0.explained(self.0.view.borrow().standing.clone())
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        Box::pin(stream::unfold(self.0.view.subscribe(), async |mut views| {
            views.changed().await.ok().map(|()| ((), views))
        }))
    }

    async fn read_barrier(&self) -> Result<(), String> {
        self.barrier(Input::Read).await
    }

    async fn own_barrier(&self) -> Result<(), String> {
        self.barrier(Input::OwnRead).await
    }

    fn coming_barrier(&self) -> Option<crate::replica::Barrier> {
        self.0.inbox().ok().filter(|_| self.0.dispute().is_none())?.coming_barrier()
    }

    fn staleness(&self) -> Option<Duration> {
        self.0.staleness().filter(|_| self.0.dispute().is_none())
    }

    async fn leaders_clock_lead(&self) -> Option<i64> {
        let Standing { leader, addr, .. } = self.standing();
        match leader.filter(|leader| *leader != addr) {
            Some(leader) => gossip::clock_lead(&self.0, &leader).await,
            None => (self.standing().role == pb::Role::Leader).then_some(0),
        }
    }

    async fn can_take_over(&self) -> Option<bool> {
        let (map, partition) = (self.cluster_map(), self.0.seat.get()?.partition);
        map.with_standby().filter(|_| self.0.view.borrow().leads.is_some())?;
        let members = self.0.inbox().ok()?.status().await?.members;
        let members = Vec::from_iter(members.into_iter().map(control::host_status));
        Some(regions::can_take_over(&map, partition, &members))
    }

    async fn await_note(&self, also_at: Option<u32>, insists: bool) -> Result<bool, String> {
        notes::await_note(&self.0, also_at, insists).await
    }

    fn took_note(&self, seq: shardroot_store::Seq) {
        notes::took_note(&self.0, seq);
    }

    fn may_be_on_old_disk(&self) -> bool {
        notes::may_be_on_old_disk(&self.0)
    }

    fn awaits_copy(&self) -> bool {
        self.0.view.borrow().awaits_copy
    }

    fn bar_to_commits(&self) -> Option<&'static str> {
        self.0.bar_to_commits()
    }

    fn damage_while_closed(&self) -> Vec<Error> {
        self.0.damage_while_closed()
    }

    fn is_off_duty(&self) -> bool {
        self.0.is_off_duty()
    }

    fn is_source(&self) -> bool {
        self.0.pins.is_held()
    }

    async fn has_laggard(&self) -> bool {
        let Ok(inbox) = self.0.inbox() else { return false };
        let mut members = inbox.status().await.into_iter().flat_map(|status| status.members);
        members.any(|member| member.voter && member.healthy == Some(false))
    }

    fn map(&self) -> pb::PartitionMap {
        map::for_clients(Arc::unwrap_or_clone(self.cluster_map()))
    }

    fn map_digest(&self) -> u64 {
        if self.0.seat.initialized() { *self.0.map.digest.borrow() } else { 0 }
    }

    fn hear_complaint(&self, addr: String, caller: u64) {
        if let Ok(inbox) = self.0.inbox() {
            inbox.post(Input::Complaint(addr, caller));
        }
    }

    fn count_callers_by(&self, attendance: Attendance) {
        self.0.attendance.set(attendance).ok();
    }

    fn note_vouched(&self) {
        self.0.vouched.set(()).ok();
    }

    fn note_schedule(&self, to: &str) {
        self.0.backup_to.set(to.into()).ok();
    }

    fn note_wait(&self, what: &'static str, why: Option<String>) {
        self.0.waits.note(what, why, std::time::Instant::now());
    }

    fn note_backup_fault(&self, fault: Option<String>) {
        *self.0.backup_fault.lock() = fault;
    }

    fn cluster_map(&self) -> Arc<pb::ClusterMap> {
        // A directory that was copied out of a cluster may still have that one's map.
        let is_in_cluster = self.0.settings.cluster.is_some() || self.0.seat.initialized();
        if is_in_cluster { self.0.map.load() } else { Default::default() }
    }

    fn peers(&self) -> Option<Peers> {
        Some(self.0.peers.clone())
    }

    fn add_services(&self, routes: &mut RoutesBuilder) {
        let peer = PeerServer::new(peer::Service(self.0.clone()));
        let peer = peer.max_decoding_message_size(PEER_MESSAGE_BYTES);
        routes.add_service(Metered(peer, self.0.received.clone()));
        routes.add_service(ClusterServer::new(control::Service(self.0.clone())));
    }
}

impl View {
    fn is_alone(&self) -> bool {
        self.store.is_some() && self.inbox.is_none()
    }

    /// The store, if this node leads, follows or stands by.
    fn serving(&self) -> Option<&Store> {
        self.store.as_ref().filter(|_| self.standing.role.serves())
    }
}

impl Shared {
    /// Replication takes a peer that fails a handshake for one that is down, and advises accordingly.
    fn explained(&self, mut standing: Standing) -> Standing {
        if standing.role == pb::Role::Recovering
            && standing.leader.is_none()
            && let Some(why) = self.settings.tls.as_ref().and_then(Tls::trouble)
        {
            standing.detail = Some(format!("it has no leader. Mend the TLS files: {why}").into());
        }
        standing
    }

    fn dispute(&self) -> Option<&'static str> {
        self.map.dispute(self.seat.get()?.partition)
    }

    fn staleness(&self) -> Option<Duration> {
        let as_of = self.view.borrow().freshness.as_of()?;
        Some(self.env.clock.monotonic().saturating_sub(as_of))
    }

    fn bar_to_commits(&self) -> Option<&'static str> {
        if let Some(dispute) = self.dispute() {
            return Some(dispute);
        } else if self.view.borrow().awaits_copy {
            return Some(
                "a forced recovery has left one copy, so commits wait for a second: `cluster \
                 replace` a lost node, or start it on an empty directory",
            );
        }
        self.is_unwitnessed().then_some(
            "this partition is new, and takes no commit until a node of another knows of it: start \
             those, or run the command that creates it again",
        )
    }

    /// See [`Replica::is_off_duty`].
    fn is_off_duty(&self) -> bool {
        let Some(seat) = self.seat.get() else { return self.settings.cluster.is_some() };
        let map = self.map.load();
        let is_left_out =
            map::placement(&map, seat.partition).is_some() && map::host(&map, seat).is_none();
        is_left_out || self.left_over.initialized()
    }

    fn dir(&self) -> &Path {
        self.env.disk.location()
    }

    /// A random time up to `most`, which keeps nodes that start together out of step.
    fn draw(&self, most: Duration) -> Duration {
        most.mul_f64((self.env.random)() as f64 / u64::MAX as f64)
    }

    /// The node's name.
    fn addr(&self) -> &str {
        self.seat.get().map_or(&self.settings.advertise, |seat| &seat.addr)
    }

    /// The store, while it is open and no replica.
    fn lone_store(&self) -> Option<Store> {
        let view = self.view.borrow();
        view.store.clone().filter(|_| view.is_alone())
    }

    /// The way to the running replica, or why there is none.
    fn inbox(&self) -> Result<Inbox, Status> {
        let view = self.view.borrow();
        let detail = || view.standing.detail.as_deref().unwrap_or("this node has no copies");
        view.inbox.clone().ok_or_else(|| Status::unavailable(detail()))
    }

    /// How a node with no role stands. The map stands in for the membership in its store.
    fn standing_by(&self) -> Standing {
        let partition = self.seat.get().map(|seat| seat.partition);
        let map = self.map.load();
        let placement = partition.and_then(|partition| map::placement(&map, partition));
        Standing {
            cluster: self.seat.get().and_then(|it| it.cluster.as_ref()).map_or(0, |it| it.nonce),
            partition: partition.unwrap_or_default(),
            is_blank: partition.is_none(),
            generation: self.seat.get().map_or(0, |seat| seat.generation),
            addr: self.addr().into(),
            members: placement.iter().flat_map(|it| &it.hosts).map(|it| it.addr.clone()).collect(),
            ..Standing::default()
        }
    }

    /// Tells clients and operators that the store is closed, and why.
    fn show_closed(&self, why: String) {
        let standing = Standing { detail: Some(why.into()), ..self.standing_by() };
        let before = self.view.send_replace(View { standing, ..View::default() });
        // What could not be read may be readable by then, and the next open checks that.
        for error in before.store.iter().flat_map(Store::damage).filter(|it| !it.is_unreadable()) {
            if let Error::Damaged { shard: Some(shard), .. } = error {
                self.damage.lock().insert(shard, error);
            }
        }
    }

    fn damage_while_closed(&self) -> Vec<Error> {
        let is_closed = self.view.borrow().store.is_none();
        self.damage.lock().values().filter(|_| is_closed).cloned().collect()
    }

    /// The error that ends a node which [is left over](Member::is_left_over).
    fn give_up(&self, why: String) -> Error {
        let _ = self.left_over.set(());
        Error::Invalid(why)
    }

    /// Runs `work` unless, or until, the node is told to stop.
    async fn until_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.stopping.wait() => None,
            done = work => Some(done),
        }
    }
}

/// Runs `work` on a thread that may wait for the disk.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
