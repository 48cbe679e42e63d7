//! `apply` and `watch` over HTTP, for languages that have no client.
//!
//! A gateway keeps nothing but one [`Client`], which all of its callers share. Nodes see only the
//! gateway's certificate, so each request is first checked against its caller's [`Permit`].

mod apply;
mod browsers;
mod connection;
mod metrics;
mod naps;
mod query;
mod reply;
mod room;
mod shares;
mod upload;
mod watch;

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::body::Incoming;
use hyper::header::{ALLOW, CONNECTION, HeaderValue};
use hyper::{Method, Request, StatusCode};
use parking_lot::Mutex;
use shardroot_client::{Client, Queue, Tls};
use shardroot_server::{Permit, Port};
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::connection::Entrance;
use self::metrics::Metrics;
use self::naps::{Count, Naps};
use self::reply::{JSON, Reply, TEXT, Trouble};
use self::room::Room;
use self::shares::Shares;

pub const LEAST_MEMORY: u64 = 16 << 20;
/// Connections beyond the limit, each of which gets one answer that says so.
const SPARE_CONNECTIONS: usize = 64;
/// A stopping gateway gives the requests that it has taken their timeout, and this much more. It then
/// has as long again to tell those that are left.
const GRACE: Duration = Duration::from_secs(4);
/// A cluster that takes longer to answer is not reachable.
const READY_WAIT: Duration = Duration::from_secs(2);
const OPEN_API: &str = include_str!("openapi.json");
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PATHS: &str = "try POST /v1/apply, GET /v1/watch, /openapi.json, /metrics, /livez or /readyz";

pub struct Settings {
    /// With it, every caller needs a certificate.
    pub tls: Option<Tls>,
    /// See [`browsers::check`].
    pub hosts: Vec<String>,
    pub memory: usize,
    /// Its client's.
    pub timeout: Duration,
}

pub struct Gateway {
    client: Client,
    settings: Settings,
    /// For connections and feeds. They last, so they must not take the room of requests.
    lasting: Arc<Room>,
    /// The most connections that its descriptors allow.
    seats: usize,
    /// For requests and answers.
    passing: Arc<Room>,
    /// What the commits of each of its client's queues hold of that.
    shares: Shares<Queue>,
    /// Those that a map has listed. The client keeps state for each one that it is asked about.
    partitions: Mutex<HashSet<u32>>,
    metrics: Metrics,
    naps: Naps,
    stopping: CancellationToken,
    /// It has then waited long enough for the requests that it had taken.
    drained: CancellationToken,
}

impl Gateway {
    pub fn new(client: Client, settings: Settings) -> Arc<Self> {
        let [lasting, passing] = [(); 2].map(|()| Room::new(settings.memory / 2));
        let (partitions, metrics, stopping, drained) = Default::default();
        client.serve_strangers();
        watch::count_batches(&client, passing.clone());
        let seats = shardroot_store::connection_limit();
        Arc::new(Self {
            client,
            settings,
            lasting,
            seats,
            passing,
            shares: Shares::new(),
            partitions,
            metrics,
            naps: Naps::new(),
            stopping,
            drained,
        })
    }

    /// Serves until `stop`, and then answers the requests that it has taken.
    pub async fn serve(self: Arc<Self>, port: Port, monitor: Option<Port>, stop: impl Future) {
        let (tasks, mut stop) = (TaskTracker::new(), pin!(stop));
        let [seats, spares, monitors] = [self.seats, SPARE_CONNECTIONS, SPARE_CONNECTIONS]
            .map(|count| Arc::new(Semaphore::new(count)));
        let take = |all: &Arc<Semaphore>| all.clone().try_acquire_owned().ok();
        let (mut pulse, mut naps) = (interval(naps::PULSE), Count::default());
        pulse.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // Those that wait at the port after a nap may have come at its start.
            naps =
                Some(self.naps.count()).filter(|it| *it == naps || port.is_idle()).unwrap_or(naps);
            let (accepted, place) = tokio::select! {
                _ = pulse.tick() => continue,
                accepted = port.next() => {
                    let seat = take(&seats).zip(self.lasting.take(connection::BYTES).ok());
                    let spare = || take(&spares).map(|it| (Entrance::Spare, it, None));
                    (accepted, seat.map(|it| (Entrance::Main(naps), it.0, Some(it.1))).or_else(spare))
                }
                Some(accepted) = async { Some(monitor.as_ref()?.next().await) } => {
                    (accepted, take(&monitors).map(|it| (Entrance::Monitor, it, None)))
                }
                _ = &mut stop => break,
            };
            let Some((entrance, seat, held)) = place else {
                self.metrics.turned_away.inc();
                continue;
            };
            let served = connection::serve(self.clone(), accepted, entrance);
            tasks.spawn(async move { (served.await, seat, held) });
        }
        tracing::info!("stopping");
        drop((port, monitor));
        self.stopping.cancel();
        tasks.close();
        if timeout(self.settings.timeout.saturating_add(GRACE), tasks.wait()).await.is_err() {
            tracing::warn!("stopping with requests in flight: their outcome is unknown");
            self.drained.cancel();
            timeout(GRACE, tasks.wait()).await.ok();
        }
    }

    /// Each request's future is copied several times, so what is large and rare in it is boxed.
    async fn respond(
        self: &Arc<Self>,
        request: Request<Incoming>,
        permit: &Permit,
        entrance: Entrance,
    ) -> Reply {
        let (began, is_keyed) = (Instant::now(), request.headers().contains_key(apply::KEY));
        let (call, method) = match request.uri().path() {
            "/v1/apply" if entrance != Entrance::Monitor => (Call::Apply, "POST"),
            "/v1/watch" if entrance != Entrance::Monitor => (Call::Watch, "GET"),
            "/openapi.json" => (Call::OpenApi, "GET"),
            "/metrics" => (Call::Metrics, "GET"),
            "/livez" => (Call::Live, "GET"),
            "/readyz" => (Call::Ready, "GET"),
            _ => return Trouble::invalid(PATHS).with_status(StatusCode::NOT_FOUND).into(),
        };
        let is_probe = request.method() == Method::HEAD && !call.touches_keys();
        let posts_cursor = call == Call::Watch && request.method() == Method::POST;
        if request.method() != method && !is_probe && !posts_cursor {
            let trouble = Trouble::invalid(format!("this path takes only {method}"));
            let mut reply = Reply::from(trouble.with_status(StatusCode::METHOD_NOT_ALLOWED));
            reply.headers_mut().insert(ALLOW, HeaderValue::from_static(method));
            return reply;
        }
        let mut reply = match self.answer(call, request, permit, entrance).await {
            Ok(reply) => reply,
            Err(trouble) if is_keyed => trouble.of_a_possible_retry().into(),
            Err(trouble) => trouble.into(),
        };
        if is_keyed && self.has_napped_on(entrance) {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        self.metrics.note(call, reply.status(), began);
        reply
    }

    async fn answer(
        self: &Arc<Self>,
        call: Call,
        request: Request<Incoming>,
        permit: &Permit,
        entrance: Entrance,
    ) -> Result<Reply, Trouble> {
        if call.touches_keys() {
            let hosts = self.settings.tls.is_none().then_some(&self.settings.hosts[..]);
            browsers::check(request.headers(), hosts)?;
        }
        let seated = || match entrance {
            Entrance::Spare => {
                self.metrics.turned_away.inc();
                Err(Trouble::overloaded("it has too many connections: reuse them"))
            }
            _ => Ok(()),
        };
        Ok(match call {
            Call::Apply => self.apply(request, permit, (entrance, seated())).await?,
            Call::Watch => {
                seated()?;
                Box::pin(self.watch(request, permit)).await?
            }
            Call::OpenApi => reply::whole(StatusCode::OK, JSON, OPEN_API),
            Call::Metrics => reply::whole(StatusCode::OK, OPEN_METRICS, self.render_metrics()),
            Call::Live => reply::whole(StatusCode::OK, TEXT, "ok\n"),
            Call::Ready => match Box::pin(self.readiness()).await {
                Ok(()) => reply::whole(StatusCode::OK, TEXT, "ok\n"),
                Err(why) => reply::whole(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
            },
        })
    }

    /// Whether what a connection has brought so far may have waited through a nap.
    fn has_napped_on(&self, entrance: Entrance) -> bool {
        entrance != Entrance::Main(self.naps.count())
    }

    /// Whether connections are short of memory or of descriptors.
    fn is_crowded(&self) -> bool {
        self.lasting.is_crowded() || self.metrics.connections.get() as usize >= self.seats / 4 * 3
    }

    /// One partition that is down must not take every gateway out of service, so any node will do.
    async fn readiness(&self) -> Result<(), String> {
        match timeout(READY_WAIT, self.client.map()).await {
            Ok(map) => map.map(drop).map_err(|error| error.to_string()),
            Err(_) => Err(format!("no node has answered in {READY_WAIT:?}")),
        }
    }

    /// The client of a plain `partition`, or else the gateway's own.
    async fn client_of(&self, partition: Option<u32>) -> Result<Client, Trouble> {
        let Some(partition) = partition else { return Ok(self.client.clone()) };
        if !self.partitions.lock().contains(&partition) {
            let listed = Box::pin(self.client.map()).await?.partitions;
            let mut known = self.partitions.lock();
            // A lone node's map is empty.
            known.extend(listed.iter().map(|it| it.id).chain(listed.is_empty().then_some(0)));
            known.remove(&shardroot_groups::CATALOGUE);
            if !known.contains(&partition) {
                return Err(Trouble::invalid(format!("the cluster has no partition {partition}")));
            }
        }
        Ok(self.client.partition(partition))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Call {
    Apply,
    Watch,
    OpenApi,
    Metrics,
    Live,
    Ready,
}

impl Call {
    fn touches_keys(self) -> bool {
        matches!(self, Self::Apply | Self::Watch)
    }
}
