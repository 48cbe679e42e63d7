//! One connection to one process. Unlike a lazy channel it never dials again, so whoever has answered
//! on it answers every call.

use std::fmt::Display;
use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{
    BULK_PING_TIMEOUT, CONNECT_TIMEOUT, FRAME_BYTES, PEER_FRAME_BYTES, PEER_STREAM_WINDOW,
    PING_AFTER, PING_TIMEOUT, Target, Tls, pinging,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::io::InspectReader;
use tonic::Status;
use tonic::transport::{Channel, Endpoint};

use super::Meter;

/// TCP ends a connection whose machine has acknowledged nothing for this long, idle or not. Its own
/// limit is a quarter of an hour. Unlike a ping, an acknowledgement waits behind no large message.
const SILENCE: Duration = Duration::from_secs(20);

/// What a connection carries.
pub enum Purpose {
    /// Any number of calls.
    Calls,
    /// A client's stream, which another copy answers. It gets a client's share of that node.
    Relayed,
    /// Replication's small messages.
    Heartbeats,
    /// Replication's entries. It has no pings, since one would time out behind them on a slow network.
    Entries,
    /// A fetch. A ping may wait long behind its answers, so the caller tells a dead peer by this count of
    /// received bytes, which also rises each second while it is idle.
    Image(Arc<AtomicU64>),
}

pub struct Connection {
    pub channel: Channel,
    /// `None` for one in memory.
    pub place: Option<SocketAddr>,
    /// It counts only on a link for replication.
    pub meter: Meter,
    /// The bytes that have come. Its socket owns the count.
    received: Weak<AtomicU64>,
}

impl Purpose {
    /// Whether its stream starts by naming a seat, which any other node refuses. A question beforehand
    /// would add a round trip to an election, and keep an outgrown lone node from hearing of it.
    pub(super) fn opens_with_hello(&self) -> bool {
        matches!(self, Self::Heartbeats | Self::Entries | Self::Image(_))
    }

    fn endpoint(&self, target: &Target) -> Endpoint {
        let peers = |frame| {
            target.endpoint().initial_stream_window_size(PEER_STREAM_WINDOW).max_frame_size(frame)
        };
        match self {
            Self::Calls | Self::Heartbeats => pinging(peers(PEER_FRAME_BYTES), PING_TIMEOUT),
            Self::Relayed => pinging(target.endpoint(), PING_TIMEOUT),
            Self::Entries => peers(FRAME_BYTES),
            Self::Image(_) => pinging(peers(FRAME_BYTES), BULK_PING_TIMEOUT),
        }
    }
}

impl Connection {
    pub async fn to(
        place: SocketAddr,
        target: &Target,
        tls: Option<&Tls>,
        purpose: &Purpose,
    ) -> Result<Self, Status> {
        let failed =
            |why: &dyn Display| Status::unavailable(format!("cannot connect to {place}: {why}"));
        let received = match purpose {
            Purpose::Image(received) => received.clone(),
            _ => Arc::default(),
        };
        let count = Arc::downgrade(&received);
        let socket = dial(place, purpose).await.map_err(|why| failed(&why))?;
        let is_metered = matches!(purpose, Purpose::Heartbeats | Purpose::Entries);
        let twin =
            is_metered.then(|| socket.as_fd().try_clone_to_owned().ok()).flatten().map(Arc::new);
        let meter = Meter::of(twin.as_ref().map(Arc::downgrade).unwrap_or_default());
        let socket = counted(socket, received, twin);
        let stream = target.secure(socket, tls, PING_TIMEOUT).await.map_err(|why| failed(&why))?;
        let channel = speak(stream, purpose.endpoint(target)).await.map_err(|why| failed(&why))?;
        Ok(Self { channel, place: Some(place), meter, received: count })
    }

    pub async fn in_memory(stream: DuplexStream, target: &Target) -> Result<Self, Status> {
        let received = Arc::default();
        let count = Arc::downgrade(&received);
        let channel = speak(counted(stream, received, None), Purpose::Calls.endpoint(target)).await;
        let channel = channel.map_err(|why| Status::unavailable(why.to_string()))?;
        Ok(Self { channel, place: None, meter: Meter::default(), received: count })
    }

    pub fn is_open(&self) -> bool {
        self.received.strong_count() > 0
    }

    pub fn received(&self) -> Option<u64> {
        self.received.upgrade().map(|it| it.load(Relaxed))
    }

    /// Fails unless the node at its other end is named `addr`, and is of `cluster`. A blank node is of
    /// none, which is 0. Every release answers this call, whatever state its disk is in.
    pub async fn check_node(&self, addr: &str, cluster: u64) -> Result<(), Status> {
        let mut node = StoreClient::new(self.channel.clone());
        let ask = node.locate(pb::LocateRequest::default());
        let answer = timeout(PING_AFTER + PING_TIMEOUT, ask).await;
        let answer = answer.map_err(|_| Status::unavailable("it did not answer"))?;
        let found = answer.map_err(|it| Status::unavailable(it.message()))?.into_inner();
        if found.addr != addr {
            let other = if found.addr.is_empty() { "a node of no cluster" } else { &found.addr };
            Err(Status::unavailable(format!("that name leads to {other}")))
        } else if cluster != 0 && found.cluster != 0 && found.cluster != cluster {
            Err(Status::failed_precondition(format!("{addr} is a node of another cluster")))
        } else {
            Ok(())
        }
    }
}

async fn dial(place: SocketAddr, purpose: &Purpose) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(place)).await;
    let socket = socket.map_err(|_| io::ErrorKind::TimedOut)??;
    socket.set_nodelay(true)?;
    let (options, probes) = (SockRef::from(&socket), SILENCE / 4);
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(probes).with_interval(probes))?;
    // TCP counts from the first loss of a recovery, so it would end a slow link that still delivers. The
    // leader dials again by itself when entries stop arriving.
    if !matches!(purpose, Purpose::Entries) {
        options.set_tcp_user_timeout(Some(SILENCE))?;
    }
    Ok(socket)
}

/// A meter's `twin` of the socket is closed with it.
fn counted<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    received: Arc<AtomicU64>,
    twin: Option<Arc<OwnedFd>>,
) -> impl AsyncRead + AsyncWrite + Unpin {
    InspectReader::new(stream, move |bytes| {
        let _kept = &twin;
        received.fetch_add(bytes.len() as u64, Relaxed);
    })
}

/// Starts HTTP/2 on `stream`. The channel's calls fail once that has ended.
async fn speak(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    endpoint: Endpoint,
) -> Result<Channel, tonic::transport::Error> {
    let mut stream = Some(TokioIo::new(stream));
    let once = move |_| ready(stream.take().ok_or(io::Error::from(io::ErrorKind::NotConnected)));
    endpoint.connect_with_connector(tower::service_fn(once)).await
}
