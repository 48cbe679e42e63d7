//! Connections from a client or a peer to a node.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::codegen::StdError;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;

use crate::Tls;

/// Bytes that one call may have on the way to its reader.
pub const STREAM_WINDOW: u32 = 2 << 20;
/// The stream window by which a node knows a peer's connection before its first call.
pub const PEER_STREAM_WINDOW: u32 = STREAM_WINDOW + 1;
/// Bytes that all of a connection's calls may have on the way. It holds several stream windows, so
/// that a call that is being pushed back does not stop the others.
pub const CONNECTION_WINDOW: u32 = 8 * STREAM_WINDOW;
/// The largest HTTP/2 frame.
pub const FRAME_BYTES: u32 = 256 << 10;
/// The same between nodes. Only a whole frame shows that a slow link is moving.
pub const PEER_FRAME_BYTES: u32 = 16 << 10;

/// How long [`dial`] gives a node to accept a connection, once its name has been looked up. The
/// handshake of TLS gets as long as a ping.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_AFTER: Duration = Duration::from_secs(1);
/// How long [`dial`] waits for the answer to a ping.
pub const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// The same where a caller watches the bytes instead.
const BULK_PING_TIMEOUT: Duration = Duration::from_secs(300);

/// A channel, and the signs of life that its calls do not show until a whole message has come.
#[derive(Clone)]
pub struct Line {
    /// The channel.
    pub channel: Channel,
    received: Arc<AtomicU64>,
    /// With the certificate that was in use when it was dialled.
    tls: Option<Arc<(Tls, Arc<[u8]>)>>,
}

/// Runs a channel's tasks until they are cut off.
struct Tasks(CancellationToken);

impl hyper::rt::Executor<Pin<Box<dyn Future<Output = ()> + Send>>> for Tasks {
    fn execute(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }
}

impl Line {
    /// A node lets every connection have this many calls, however crowded it is.
    pub const FEEDS: usize = 16;

    /// As [`dial`].
    pub fn dial(addr: &str, tls: Option<&Tls>) -> io::Result<Self> {
        Self::new(addr, tls, Some(CONNECT_TIMEOUT), STREAM_WINDOW)
    }

    /// One for [`Line::FEEDS`] calls, any of which may go unread while the others go on.
    pub fn dial_for_feeds(addr: &str, tls: Option<&Tls>) -> io::Result<Self> {
        let window = 2 * Self::FEEDS as u32 * STREAM_WINDOW;
        let adjust = |it: Endpoint| it.initial_connection_window_size(window);
        Self::with(addr, tls, Some(CONNECT_TIMEOUT), STREAM_WINDOW, Arc::default(), adjust)
    }

    /// One for an upload, behind which a ping may wait for `patience`. Dropping the guard closes its
    /// connection, since nothing else stops a message that is half sent.
    pub fn dial_patient(
        addr: &str,
        tls: Option<&Tls>,
        patience: Duration,
    ) -> io::Result<(Self, DropGuard)> {
        let cut = CancellationToken::new();
        let adjust = |it: Endpoint| it.keep_alive_timeout(patience).executor(Tasks(cut.clone()));
        let line =
            Self::with(addr, tls, Some(CONNECT_TIMEOUT), STREAM_WINDOW, Arc::default(), adjust)?;
        Ok((line, cut.drop_guard()))
    }

    /// One for a long answer, which outlives the line. Its connection is closed once the node has
    /// sent no byte for `patience`. A ping's own limit would not do: on a slow link, it waits behind the answer.
    pub fn dial_for_stream(addr: &str, tls: Option<&Tls>, patience: Duration) -> io::Result<Self> {
        let cut = CancellationToken::new();
        let adjust = |it: Endpoint| {
            it.keep_alive_while_idle(true)
                .keep_alive_timeout(BULK_PING_TIMEOUT)
                .executor(Tasks(cut.clone()))
        };
        let line =
            Self::with(addr, tls, Some(CONNECT_TIMEOUT), STREAM_WINDOW, Arc::default(), adjust)?;
        let received = Arc::downgrade(&line.received);
        tokio::spawn(async move {
            // It counts its own pauses, since the node is not to blame while this side stands still.
            let (mut last, mut silence) = (0, Duration::ZERO);
            while silence < patience.max(PING_AFTER + PING_TIMEOUT) {
                sleep(PING_AFTER).await;
                let Some(now) = received.upgrade().map(|it| it.load(Relaxed)) else { return };
                silence = if now == last { silence + PING_AFTER } else { Duration::ZERO };
                last = now;
            }
            cut.cancel();
        });
        Ok(line)
    }

    /// How many bytes its connections have received.
    pub fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// Whether this side's certificate has been replaced. A connection keeps the role of the old one.
    pub fn is_outdated(&self) -> bool {
        self.tls.as_deref().is_some_and(|(tls, dialled)| tls.certificate() != *dialled)
    }

    fn new(
        addr: &str,
        tls: Option<&Tls>,
        limit: Option<Duration>,
        window: u32,
    ) -> io::Result<Self> {
        Self::with(addr, tls, limit, window, Arc::default(), |endpoint| endpoint)
    }

    fn with(
        addr: &str,
        tls: Option<&Tls>,
        limit: Option<Duration>,
        window: u32,
        received: Arc<AtomicU64>,
        adjust: impl FnOnce(Endpoint) -> Endpoint,
    ) -> io::Result<Self> {
        let invalid = || {
            let message =
                format!("\"{addr}\" is not an address: write HOST:PORT, as in 10.0.0.1:7400");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        };
        let (host, port) = addr.rsplit_once(':').ok_or_else(invalid)?;
        port.parse::<u16>().map_err(|_| invalid())?;
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(|_| invalid())?;
        let mut endpoint = Endpoint::from_shared(format!("http://{addr}"))
            .map_err(|_| invalid())?
            // A node gives one process's connections one share. One of 0.5.0 also reads from this
            // whether to require `born`, and how to answer `moved`.
            .user_agent(format!("shardroot (pid {}) group-born", std::process::id()))
            .expect("it is plain text")
            .initial_stream_window_size(window)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(FRAME_BYTES);
        if limit.is_some() {
            endpoint =
                endpoint.http2_keep_alive_interval(PING_AFTER).keep_alive_timeout(PING_TIMEOUT);
        }
        let endpoint = adjust(endpoint);
        // Its limit is shared among a name's addresses. The endpoint's own would cover the lookup
        // too, so that a slow name server would fail every attempt.
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(limit);

        let dialled = tls.map(|tls| Arc::new((tls.clone(), tls.certificate())));
        let (tls, name, counter) = (tls.cloned(), name.to_owned(), received.clone());
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
            let (tcp, tls, name, counter) =
                (tcp.clone(), tls.clone(), name.clone(), counter.clone());
            async move {
                let count = move |bytes: &[u8]| _ = counter.fetch_add(bytes.len() as u64, Relaxed);
                let socket = InspectReader::new(tcp.oneshot(uri).await?.into_inner(), count);
                let limit = limit.map_or(Duration::MAX, |_| PING_TIMEOUT);
                Ok::<_, StdError>(TokioIo::new(match tls {
                    Some(tls) => Either::Left(timeout(limit, tls.connect(name, socket)).await??),
                    None => Either::Right(socket),
                }))
            }
        }));
        Ok(Self { channel, received, tls: dialled })
    }
}

/// A channel to `addr`, which is `HOST:PORT`. It connects on first use and after each failure, and
/// fails its calls once the node has been silent for four seconds. Call this within a runtime.
pub fn dial(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    Ok(Line::dial(addr, tls)?.channel)
}

/// The same from one node to another, which then does not shrink its windows for a crowd of clients.
pub fn dial_peer(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    let (limit, adjust) =
        (Some(CONNECT_TIMEOUT), |it: Endpoint| it.max_frame_size(PEER_FRAME_BYTES));
    Ok(Line::with(addr, tls, limit, PEER_STREAM_WINDOW, Arc::default(), adjust)?.channel)
}

/// As [`dial_peer`], for large answers, behind which that of a ping may wait for long. The caller
/// tells a dead peer by `received`, which rises with every byte, and each second while it is idle.
pub fn dial_peer_for_bulk(
    addr: &str,
    tls: Option<&Tls>,
    received: Arc<AtomicU64>,
) -> io::Result<Channel> {
    let adjust = |it: Endpoint| it.keep_alive_timeout(BULK_PING_TIMEOUT);
    Ok(Line::with(addr, tls, Some(CONNECT_TIMEOUT), PEER_STREAM_WINDOW, received, adjust)?.channel)
}

/// As [`dial_peer`], with no time limits.
pub fn dial_peer_untimed(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    Ok(Line::new(addr, tls, None, PEER_STREAM_WINDOW)?.channel)
}

/// As [`dial`] with no time limits, for a caller that judges for itself how long is too long.
pub fn dial_untimed(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    Ok(Line::new(addr, tls, None, STREAM_WINDOW)?.channel)
}
