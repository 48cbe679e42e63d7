//! The gRPC service that clients call.

mod admit;
mod answer_room;
mod answerer;
mod at_hand;
mod barriers;
pub(crate) mod commit_clock;
mod commits;
pub(crate) mod compact;
mod dump;
mod health;
mod history;
mod identities;
mod locate;
mod outbox;
mod pages;
mod parcel;
mod queries;
mod queue;
mod read_batches;
mod read_line;
mod read_stream;
mod read_threads;
mod reads;
mod relay;
mod replies;
mod reply_queue;
mod rope;
mod rpc;
mod scan_stream;
mod singles;
mod status;
mod tasks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardroot_wire::pb::{self, store_server::StoreServer};
use shardroot_wire::{MAX_MESSAGE_BYTES, Tls, status_of};
use tokio::sync::{Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::service::{Routes, RoutesBuilder};
use tonic_health::pb::health_server::HealthServer;

use crate::monitor::Metrics;
use crate::shares::Shares;
use crate::top::Top;
use crate::{Peers, Replica};
pub(crate) use admit::reached;
use history::History;
pub(crate) use history::SharedSnapshot;
pub(crate) use pages::{Pages, Pieces};
pub(crate) use queries::STAGES as READ_STAGES;
pub(crate) use rpc::misrouted;
pub(crate) use singles::Single;

/// The most requested compactions that run at once.
const COMPACTIONS: usize = 4;

type Sender<T> = mpsc::Sender<Result<T, Status>>;

/// What all of a node's calls share.
pub(crate) struct Service {
    pub replica: Arc<dyn Replica>,
    pub peers: Peers,
    pub tls: Option<Tls>,
    /// The store's budget.
    pub memory: u64,
    pub metrics: Metrics,
    /// Cancelled when the node starts to shut down.
    pub stopping: CancellationToken,
    /// When the last barrier of [`keeps_up`](Self::keeps_up) that passed was asked for.
    kept_up: Mutex<Option<Instant>>,
    barriers: barriers::Barriers,
    gatherers: read_batches::Gatherers,
    history: History,
    mirror: locate::Mirror,
    read_threads: read_threads::ReadThreads,
    cold_threads: reads::ColdThreads,
    /// One permit for each thread that may be compacting, which can take hours.
    compactions: Arc<Semaphore>,
    relay: relay::Relay,
    pub tasks: tasks::Tasks,
    pub top: Top,
    pub shares: Arc<Shares>,
    pub deeds: crate::pool::Deeds,
    pub pooling: crate::pool::Pooling,
}

impl Service {
    pub fn new(
        replica: Arc<dyn Replica>,
        tls: Option<Tls>,
        memory: u64,
        slow: Duration,
    ) -> Arc<Self> {
        let metrics = Metrics::new(slow);
        Arc::new(Self {
            peers: replica.peers().unwrap_or_else(|| Peers::new(tls.clone())),
            replica,
            tls: tls.map(Tls::for_node),
            memory,
            stopping: CancellationToken::new(),
            kept_up: Mutex::default(),
            barriers: Default::default(),
            gatherers: Default::default(),
            history: History::new(),
            mirror: locate::Mirror::default(),
            read_threads: read_threads::ReadThreads::start(memory, &metrics.cold_reads),
            metrics,
            cold_threads: reads::ColdThreads::new(memory),
            compactions: Arc::new(Semaphore::new(COMPACTIONS)),
            relay: relay::Relay::new(),
            tasks: Default::default(),
            top: Top::default(),
            shares: Shares::new(),
            deeds: Default::default(),
            pooling: Default::default(),
        })
    }

    /// Every service on the node's port.
    pub fn routes(self: &Arc<Self>) -> Routes {
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(pb::DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let store = StoreServer::new(rpc::Rpc(self.clone()));
        let mut routes = RoutesBuilder::default();
        routes
            .add_service(store.max_decoding_message_size(MAX_MESSAGE_BYTES))
            .add_service(HealthServer::new(health::Health(self.clone())))
            .add_service(reflection().build_v1().expect("the build wrote the descriptors"))
            .add_service(reflection().build_v1alpha().expect("the build wrote the descriptors"));
        crate::pool::add_services(self, &mut routes);
        self.replica.add_services(&mut routes);
        routes.routes().prepare()
    }

    /// Tells the store, if one is open, of an error from an observer of its files.
    pub fn report_damage(&self, error: &shardroot_store::Error) {
        self.replica.store().inspect(|store| store.report_damage(error));
    }

    /// A response stream that `work` fills, until it ends, the caller leaves or the node stops.
    pub fn spawn_stream<T, F>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Self>, Sender<T>) -> F,
    ) -> ReceiverStream<Result<T, Status>>
    where
        T: Send + 'static,
        F: Future<Output = Result<(), Status>> + Send + 'static,
    {
        let (sender, receiver) = mpsc::channel(2);
        let (work, stopping) = (work(self.clone(), sender.clone()), self.stopping.clone());
        tokio::spawn(async move {
            let end = tokio::select! {
                end = work => end,
                () = sender.closed() => Ok(()),
                () = stopping.cancelled() => Err(stopped()),
            };
            if let Err(status) = end {
                sender.send(Err(status)).await.ok();
            }
        });
        ReceiverStream::new(receiver)
    }
}

fn stopped() -> Status {
    Status::unavailable("the node is stopping: try another")
}

/// As [`blocking`], once one of `turns` is free. Work goes on when its caller leaves, so the work
/// holds the turn: otherwise callers that give up and retry would take every thread.
async fn blocking_in_turn<T: Send + 'static>(
    turns: &Arc<Semaphore>,
    work: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
) -> Result<T, Status> {
    let turn = turns.clone().acquire_owned().await;
    blocking(move || (work(), turn).0).await
}

/// Runs store work that may wait for the disk, off the network's threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
) -> Result<T, Status> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| Status::internal(error.to_string()))?.map_err(status_of)
}
