//! Connections from a client to a node.

mod proxied;
mod signs;

use std::convert::identity;
use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::codegen::StdError;
use tonic::transport::{Channel, Endpoint};
use tower::ServiceExt;

pub(crate) use self::proxied::Inquiries;
use self::proxied::{Received, Vigil, Watched};
use crate::direct::Connection;
use crate::target::{
    BULK_PING_TIMEOUT, CONNECT_TIMEOUT, PING_AFTER, PING_TIMEOUT, Target, pinging,
};
use crate::{Names, Tls};

/// A channel, and the signs of life that its calls do not show until a whole message has come.
#[derive(Clone)]
pub struct Line {
    /// The channel.
    pub channel: Channel,
    received: Arc<Received>,
    /// The channel's latest connection, if it can have direct calls. The line's clones share this.
    connection: Arc<Latest>,
    /// With the certificate that was in use when it was dialled.
    tls: Option<Arc<(Tls, Arc<[u8]>)>>,
}

#[derive(Default)]
struct Latest(Arc<Mutex<Option<Connection>>>);

/// How a line finds out that its node has gone. Behind a proxy, the node has as long to answer a [`Vigil`].
#[derive(Clone)]
enum Care {
    /// It has no time limits.
    None,
    /// HTTP/2's library pings while any call is open.
    Pings(Duration),
    /// A [`Connection`] pings while an answer is overdue, with this patience. It ends at any cut.
    Direct(Duration, Option<CancellationToken>),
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

    /// As [`dial`], with lookups that other lines share. It also takes one of their [aliases](Names::aliases).
    /// Its [calls](crate::Call) can be direct, and it pings only while an answer is overdue.
    pub fn dial(addr: &str, tls: Option<&Tls>, names: &Names) -> io::Result<Self> {
        Self::with(addr, tls, names, Care::Direct(PING_TIMEOUT, None), identity)
    }

    /// The same with no time limits, for a caller that judges for itself how long is too long.
    pub fn dial_untimed(addr: &str, tls: Option<&Tls>, names: &Names) -> io::Result<Self> {
        Self::with(addr, tls, names, Care::None, identity)
    }

    /// One for [`Line::FEEDS`] calls, any of which may leave a `window` of bytes unread while the others go on.
    pub fn dial_for_feeds(
        addr: &str,
        tls: Option<&Tls>,
        names: &Names,
        window: u32,
    ) -> io::Result<Self> {
        let all = 2 * Self::FEEDS as u32 * window;
        let adjust = |it: Endpoint| {
            it.initial_stream_window_size(window).initial_connection_window_size(all)
        };
        Self::with(addr, tls, names, Care::Pings(PING_TIMEOUT), adjust)
    }

    /// One for an upload, behind which a ping may wait for `patience`. Dropping the guard closes its
    /// connection, since nothing else stops a message that is half sent.
    pub fn dial_patient(
        addr: &str,
        tls: Option<&Tls>,
        names: &Names,
        patience: Duration,
    ) -> io::Result<(Self, DropGuard)> {
        let cut = CancellationToken::new();
        let adjust = |it: Endpoint| it.executor(Tasks(cut.clone()));
        let line = Self::with(addr, tls, names, Care::Direct(patience, Some(cut.clone())), adjust)?;
        Ok((line, cut.drop_guard()))
    }

    /// One for a long answer, which outlives the line. Its connection is closed once the node has
    /// sent no byte for `patience`. A ping's own limit would not do: on a slow link, it waits behind the answer.
    pub fn dial_for_stream(
        addr: &str,
        tls: Option<&Tls>,
        names: &Names,
        patience: Duration,
    ) -> io::Result<Self> {
        let cut = CancellationToken::new();
        let adjust = |it: Endpoint| {
            it.keep_alive_while_idle(true)
                .keep_alive_timeout(BULK_PING_TIMEOUT)
                .executor(Tasks(cut.clone()))
        };
        let patience = patience.max(PING_AFTER + PING_TIMEOUT);
        let line = Self::with(addr, tls, names, Care::Pings(patience - PING_AFTER), adjust)?;
        let received = Arc::downgrade(&line.received);
        tokio::spawn(async move {
            // It counts its own pauses, since the node is not to blame while this side stands still.
            let (mut last, mut silence) = (0, Duration::ZERO);
            while silence < patience {
                sleep(PING_AFTER).await;
                let Some(now) = received.upgrade().map(|it| it.bytes.load(Relaxed)) else { return };
                silence = if now == last { silence + PING_AFTER } else { Duration::ZERO };
                last = now;
            }
            cut.cancel();
        });
        Ok(line)
    }

    /// How many bytes have come from the node. Those that a proxy makes by itself do not count.
    pub fn received(&self) -> u64 {
        self.received.nodes.load(Relaxed)
    }

    /// Whether it has a clone. A call that has only its channel does not count.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.connection) > 1
    }

    /// Whether this side's certificate has been replaced. A connection keeps the role of the old one.
    pub fn is_outdated(&self) -> bool {
        self.tls.as_deref().is_some_and(|(tls, dialled)| tls.certificate() != *dialled)
    }

    pub(crate) fn connection(&self) -> Option<Connection> {
        self.connection.0.lock().clone()
    }

    fn with(
        addr: &str,
        tls: Option<&Tls>,
        names: &Names,
        care: Care,
        adjust: impl FnOnce(Endpoint) -> Endpoint,
    ) -> io::Result<Self> {
        let (target, received) = (Target::parse(Names::name_in(addr))?, Arc::<Received>::default());
        let endpoint = adjust(match care {
            Care::Pings(_) => pinging(target.endpoint(), PING_TIMEOUT),
            Care::None | Care::Direct(..) => target.endpoint(),
        });
        let patience = match care {
            Care::None => None,
            Care::Pings(patience) | Care::Direct(patience, _) => Some(patience),
        };
        let limit = patience.map(|_| CONNECT_TIMEOUT);
        // Its limit is shared among a name's addresses. The endpoint's own would cover the lookup
        // too, so that a slow name server would fail every attempt.
        let (names, addr) = (names.clone(), Arc::<str>::from(addr));
        let looked_up = (names.clone(), addr.clone());
        let mut tcp = HttpConnector::new_with_resolver(tower::service_fn(move |_| {
            let (names, addr) = looked_up.clone();
            async move { names.look_up(&addr).await.map(Vec::into_iter) }
        }));
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(limit);

        let dialled = tls.map(|tls| Arc::new((tls.clone(), tls.certificate())));
        let (tls, counter) = (tls.cloned(), received.clone());
        let connection = Arc::<Latest>::default();
        let latest = connection.0.clone();
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
            let (tcp, tls, target, counter) =
                (tcp.clone(), tls.clone(), target.clone(), counter.clone());
            let (care, latest, names, addr) =
                (care.clone(), latest.clone(), names.clone(), addr.clone());
            async move {
                let received = counter.clone();
                let count = move |bytes: &[u8]| counter.note(bytes);
                let socket = InspectReader::new(tcp.oneshot(uri).await?.into_inner(), count);
                let limit = limit.map_or(Duration::MAX, |_| PING_TIMEOUT);
                let socket = target.secure(socket, tls.as_ref(), limit).await?;
                let watched = Arc::<OnceLock<_>>::default();
                let vigil = patience.map(|patience| {
                    let (received, connection) = (received.clone(), watched.clone());
                    Vigil { addr, tls, names, received, patience, connection }.keep().boxed()
                });
                let socket = Watched::new(socket, received, vigil);
                let Care::Direct(patience, cut) = care else {
                    return Ok::<_, StdError>(TokioIo::new(Either::Left(socket)));
                };
                let (connection, http2) = Connection::to_node(socket, patience);
                watched.get_or_init(|| connection.clone());
                match cut {
                    Some(cut) => {
                        drop(tokio::spawn(cut.run_until_cancelled_owned(connection.drive(drop))))
                    }
                    None => drop(tokio::spawn(connection.drive(drop))),
                }
                *latest.lock() = Some(connection);
                Ok(TokioIo::new(Either::Right(http2)))
            }
        }));
        Ok(Self { channel, received, connection, tls: dialled })
    }
}

/// A channel to `addr`, which is `HOST:PORT`. It connects on first use and after each failure, and
/// fails its calls once the node has been silent for four seconds. Call this within a runtime.
pub fn dial(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    Ok(Line::with(addr, tls, &Names::default(), Care::Pings(PING_TIMEOUT), identity)?.channel)
}
