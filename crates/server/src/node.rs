//! Starting and stopping a node.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use shardroot_wire::Tls;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::runtimes::chores;
use crate::service::Service;
use crate::{Backups, Replica, Scrub, monitor, net, pool};

/// How long a stopping node waits for the commits that it has taken.
const DRAIN: Duration = Duration::from_secs(5);
/// How long it then gives callers to read their answers.
const FLUSH: Duration = Duration::from_millis(500);
/// Connections that may wait to be accepted. The kernel lowers it to `somaxconn`.
const BACKLOG: u32 = 16_384;

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `HOST:PORT` to serve on. Port 0 picks a port.
    pub listen: String,
    /// The node's certificate. With it, every caller needs one too.
    pub tls: Option<Tls>,
    /// Allows listening beyond loopback without TLS, where anyone can read and change everything.
    // Saves handshakes and encryption, which was measured only for `cluster status`
    // (journal/control/cluster-status.md). Off, because anyone who can connect may then change
    // everything. Turn it on only in a network that is closed by other means.
    pub insecure: bool,
    /// Where to serve `/metrics`, `/livez` and `/readyz`, over plain HTTP.
    pub metrics: Option<String>,
}

impl Default for Config {
    fn default() -> Self {
        Self { listen: "127.0.0.1:7400".into(), tls: None, insecure: false, metrics: None }
    }
}

/// A node's ports. Callers wait until it serves.
pub struct Listener {
    tls: Option<Tls>,
    max_connections: usize,
    memory: u64,
    slow_log: Duration,
    scrub: Scrub,
    backups: Option<Backups>,
    port: Port,
    metrics: Option<Port>,
}

/// A socket that listens.
pub struct Port {
    socket: TcpListener,
    addr: SocketAddr,
}

/// A running node. Dropping it cuts every connection.
pub struct Node {
    addr: SocketAddr,
    metrics_addr: Option<SocketAddr>,
    service: Arc<Service>,
    connections: TaskTracker,
    background: TaskTracker,
    cut: DropGuard,
}

impl Listener {
    /// Takes the node's ports.
    pub async fn bind(config: Config) -> io::Result<Self> {
        let port = Port::open(&config.listen, config.tls.is_some() || config.insecure).await?;
        let metrics = match &config.metrics {
            Some(addr) => Some(Port::open(addr, true).await?),
            None => None,
        };
        let max_connections = shardroot_store::connection_limit();
        let memory = shardroot_store::Options::default().memory;
        Ok(Self {
            tls: config.tls,
            max_connections,
            memory,
            slow_log: monitor::SLOW,
            scrub: Scrub::default(),
            backups: None,
            port,
            metrics,
        })
    }

    /// The address that it listens on.
    pub fn addr(&self) -> SocketAddr {
        self.port.addr
    }

    /// Sets how many clients may be connected. By default it is half of the process's descriptors,
    /// and at most 20,000.
    pub fn max_connections(self, max_connections: usize) -> Self {
        Self { max_connections, ..self }
    }

    /// Fits the node's queues and threads to its store's memory budget, if that is not the default.
    pub fn memory(self, memory: u64) -> Self {
        Self { memory, ..self }
    }

    /// Sets how long a request must take to be logged with its stages, if not 100 ms.
    pub fn slow_log(self, slow_log: Option<Duration>) -> Self {
        Self { slow_log: slow_log.unwrap_or(self.slow_log), ..self }
    }

    /// Sets how the node searches its store for damage, if not as [`Scrub::default`] does.
    pub fn scrub(self, scrub: Scrub) -> Self {
        Self { scrub, ..self }
    }

    /// Sets where and when the node backs up its partition. By default it does not.
    pub fn backups(self, backups: Option<Backups>) -> Self {
        Self { backups, ..self }
    }

    /// Starts serving `replica`, on the current runtime.
    pub fn serve(self, replica: Arc<dyn Replica>) -> Node {
        let service = Service::new(replica, self.tls, self.memory, self.slow_log);
        let (connections, cut) = (TaskTracker::new(), CancellationToken::new());
        let front = net::Front::new(&service, cut.clone());
        let shares = service.shares.clone();
        service.replica.count_callers_by(Arc::new(move |span| shares.origins_within(span)));
        let own_calls = service.peers.settle(&service.replica);
        connections.spawn(front.clone().accept_own(own_calls, self.port.addr, connections.clone()));
        connections.spawn(front.accept(
            self.port.socket,
            self.max_connections,
            connections.clone(),
        ));
        let background = TaskTracker::new();
        let begin = |chore: BoxFuture<'static, ()>| {
            background.spawn_on(cut.clone().run_until_cancelled_owned(chore), chores::runtime());
        };
        begin(self.scrub.run(service.clone()).boxed());
        let is_backed_up = self.backups.is_some();
        if let Some(backups) = self.backups {
            service.replica.note_schedule(&backups.to);
            backups.start(service.clone(), cut.clone());
        }
        begin(pool::keep(service.clone(), is_backed_up).boxed());
        begin(crate::upgrade::watch(service.clone()).boxed());
        begin(crate::service::compact::defer_during_fetches(service.clone()).boxed());
        begin(pool::control(service.clone()).boxed());
        let metrics_addr = self.metrics.map(|Port { socket, addr }| {
            let monitor = monitor::serve(socket, service.clone());
            tokio::spawn(cut.clone().run_until_cancelled_owned(monitor));
            addr
        });
        let (addr, cut) = (self.port.addr, cut.drop_guard());
        Node { addr, metrics_addr, service, connections, background, cut }
    }
}

impl Node {
    /// The address that it serves on.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// The address of its metrics.
    pub fn metrics_addr(&self) -> Option<SocketAddr> {
        self.metrics_addr
    }

    /// Takes no more requests, answers those that it has taken, and closes its connections. The
    /// store stays open.
    pub async fn shutdown(self) {
        self.service.stopping.cancel();
        self.connections.close();
        if timeout(DRAIN, self.service.drained()).await.is_err() {
            tracing::warn!("stopping with commits in flight: their callers will see unknown");
        }
        // Peers' streams and callers that have stopped reading never end by themselves.
        timeout(FLUSH, self.connections.wait()).await.ok();
        drop(self.cut);
        self.background.close();
        tokio::join!(self.connections.wait(), self.background.wait());
    }
}

impl Port {
    /// Takes `listen`, which must be on loopback unless it `may_be_public`.
    pub async fn open(listen: &str, may_be_public: bool) -> io::Result<Self> {
        let addr = resolve(listen).await?;
        if !may_be_public && !addr.ip().to_canonical().is_loopback() {
            return Err(io::Error::other(format!(
                "will not listen on {addr} without TLS: give --tls-ca, --tls-cert and --tls-key \
                 (`shardroot certs` makes them), or --insecure to let anyone read and write"
            )));
        }
        let bind = || {
            let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(addr)?;
            io::Result::Ok(Self { addr: socket.local_addr()?, socket: socket.listen(BACKLOG)? })
        };
        bind().map_err(|error| cannot_listen(&addr.to_string(), &error))
    }

    /// The address that it listens on.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// The next connection.
    pub async fn next(&self) -> (TcpStream, SocketAddr) {
        net::next(&self.socket).await
    }

    /// Whether no connection waits. It asks the system, since the runtime may not have heard yet.
    pub fn is_idle(&self) -> bool {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
    }
}

async fn resolve(addr: &str) -> io::Result<SocketAddr> {
    let found = lookup_host(addr).await;
    let first = found.and_then(|mut all| all.next().ok_or(io::ErrorKind::NotFound.into()));
    first.map_err(|error| cannot_listen(addr, &error))
}

fn cannot_listen(addr: &str, error: &io::Error) -> io::Error {
    let message =
        format!("cannot listen on {addr}: {error}; give a free HOST:PORT of this machine");
    io::Error::new(error.kind(), message)
}
