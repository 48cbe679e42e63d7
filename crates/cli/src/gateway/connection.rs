//! One connection, and how long each of its states may last.
//!
//! A timer for each request would cost more than its parsing. So the stream and the handler only
//! note the state, and the connection looks at it once a second.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Version};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use shardroot_server::Permit;
use shardroot_wire::Age;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf, Ready};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::metrics::Counted;
use super::reply::{self, JSON, Trouble};
use super::{Gateway, naps};
use crate::json::Failure;

/// The most that a connection holds: a request's head, and TLS's buffers.
pub const BYTES: usize = HEAD_BYTES + (32 << 10);
/// A longer cursor than this holds must be posted.
const HEAD_BYTES: usize = 64 << 10;
/// For a handshake, for a request's head, and for its body.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// For a caller that takes none of its answer.
const UNREAD: Duration = Duration::from_secs(30);
/// Longer than HTTP libraries keep a connection, so that none sends a commit as this side closes.
const IDLE: Duration = Duration::from_secs(30 * 60);
/// The same while connections are short of room.
const IDLE_IN_A_CROWD: Duration = Duration::from_secs(5);
/// Closing with bytes unread resets the connection, and a caller that is still sending would lose
/// its answer. So it has this long to finish.
const LINGER: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_secs(1);
/// The most that the system queues and has not sent. It reports room only once much of its queue is
/// free, so behind a long one a slow reader would look like one that has stopped.
const UNSENT_BYTES: u32 = 32 << 10;
const STOPPED: &str = "closed: this gateway has stopped: send it again at another";

/// How a connection came.
#[derive(Clone, Copy, PartialEq)]
pub enum Entrance {
    /// With the gateway's naps before it can have come.
    Main(naps::Count),
    /// Beyond the limit. It gets one answer.
    Spare,
    /// At the port for probes, which has no TLS and no keys. It gets one answer.
    Monitor,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Between requests.
    Idle,
    /// A request's head is due.
    Head,
    /// A handler has the request.
    Taken,
    /// Its answer is being sent.
    Answering,
}

/// The state, and for how long it has lasted, in whole ticks.
struct Pace {
    state: State,
    lasted: Duration,
    /// The same since a write has found no room.
    unread: Option<Duration>,
    /// Since it last had to wait for a request's head. Any later request may have come that long ago.
    /// `None` while it waits.
    backlog: Option<Age>,
}

/// A stream that notes its pace. Its socket can be looked at meanwhile.
struct Paced<'a, S>(&'a Mutex<S>, Arc<Mutex<Pace>>);

/// Keeps its connection busy until the last of an answer has been handed over.
struct Answering(Arc<Mutex<Pace>>);

pub async fn serve(gateway: Arc<Gateway>, (socket, from): (TcpStream, SocketAddr), way: Entrance) {
    let _open = Counted::among(&gateway.metrics.connections);
    socket.set_nodelay(true).ok();
    // A quiet feed writes nothing, and so would never learn that its caller's machine is gone.
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(UNREAD)).ok();
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
    let Some(tls) = gateway.settings.tls.as_ref().filter(|_| way != Entrance::Monitor) else {
        return converse(&gateway, socket, |it| it, Permit::unlimited(from), way).await;
    };
    // Boxed, so that a plain connection's task does not carry room for a TLS one.
    Box::pin(async {
        let handshake = timeout(PATIENCE, tls.accept_http1(socket));
        match gateway.stopping.run_until_cancelled(handshake).await {
            Some(Ok(Ok(stream))) => {
                let permit = Permit::of(from, stream.chain());
                converse(&gateway, stream, |it| it.get_mut().get_ref().0, permit, way).await;
            }
            Some(Ok(Err(error))) => {
                gateway.metrics.bad_handshakes.inc();
                Permit::note_none(from, &error);
            }
            Some(Err(_)) => drop(gateway.metrics.cut_off.inc()),
            None => {}
        }
    })
    .await;
}

async fn converse<S: AsyncRead + AsyncWrite + Unpin>(
    gateway: &Arc<Gateway>,
    stream: S,
    socket: fn(&mut S) -> &TcpStream,
    permit: Permit,
    entrance: Entrance,
) {
    let pace = Pace::new();
    let (pace, permit, stream) = (Arc::new(Mutex::new(pace)), &permit, Mutex::new(stream));
    let is_unchunked = AtomicBool::new(false);
    let respond = service_fn(|request: Request<_>| {
        let entrance = pace.lock().take(entrance);
        // A feed would look whole after any orderly close, even the system's after a kill. So until
        // the answer has ended, a close resets the connection.
        if request.version() == Version::HTTP_10 && !is_unchunked.swap(true, Relaxed) {
            SockRef::from(socket(&mut stream.lock())).set_linger(Some(Duration::ZERO)).ok();
        }
        let answering = Answering(pace.clone());
        async move {
            let reply = gateway.respond(request, permit, entrance).await;
            Ok::<_, Infallible>(reply.map(|body| answering.until_end_of(body)))
        }
    });
    let cut_in = {
        let mut http = http1::Builder::new();
        // Without vectored writes it would copy an answer, and the copy would not be counted.
        http.writev(true)
            .max_buf_size(HEAD_BYTES)
            .keep_alive(matches!(entrance, Entrance::Main(_)));
        // A caller that has shut its sending side may still wait for its answer.
        http.half_close(true).header_read_timeout(None);
        let paced = TokioIo::new(Paced(&stream, pace.clone()));
        let mut connection = pin!(http.serve_connection(paced, respond));
        let (mut tick, mut is_stopping) = (pin!(sleep(TICK)), false);
        // The library does not look at the socket while an answer is due.
        let mut is_deserted = pin!(poll_fn(|context| {
            let is_due = matches!(pace.lock().state, State::Taken | State::Answering);
            let mut stream = stream.lock();
            let closed = match is_due && socket(&mut stream).poll_read_ready(context).is_ready() {
                true => departure(socket(&mut stream)),
                false => Ready::EMPTY,
            };
            match closed.is_write_closed() || closed.is_read_closed() && gateway.is_crowded() {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        }));
        loop {
            tokio::select! {
                biased;
                ended = &mut connection => match ended {
                    Err(_) if is_unchunked.load(Relaxed) => return,
                    _ => break None,
                },
                () = &mut is_deserted => return,
                () = &mut tick => tick.set(sleep(TICK)),
            }
            if !is_stopping && gateway.stopping.is_cancelled() {
                is_stopping = true;
                connection.as_mut().graceful_shutdown();
            }
            let mut pace = pace.lock();
            if let Some(state) = pace.overdue_after_tick(gateway.is_crowded()) {
                if state != State::Idle {
                    gateway.metrics.cut_off.inc();
                }
                break Some(state);
            }
            if is_stopping && gateway.drained.is_cancelled() {
                break Some(pace.unread.map_or(pace.state, |_| State::Answering));
            }
        }
    };
    let last_word = match cut_in {
        Some(State::Answering) => return,
        Some(State::Head) => Some(Trouble::too_slow(format!("no head came in {PATIENCE:?}"))),
        Some(State::Taken) => Some(Failure::new("unknown", STOPPED).into()),
        Some(State::Idle) | None => None,
    };
    let mut stream = stream.into_inner();
    if is_unchunked.into_inner() {
        SockRef::from(socket(&mut stream)).set_linger(None).ok();
    }
    let farewell = async {
        stream.write_all(&last_word.map(response).unwrap_or_default()).await?;
        stream.shutdown().await?;
        match gateway.stopping.is_cancelled() && pace.lock().state == State::Idle {
            true => Ok(0),
            false => tokio::io::copy(&mut stream, &mut tokio::io::sink()).await,
        }
    };
    timeout(LINGER, farewell).await.ok();
}

/// Which sides of `socket` are known to be closed. A caller that has gone looks like one that has only
/// shut its sending side, until a write or a keep-alive is refused. In a crowd, both must go.
fn departure(socket: &TcpStream) -> Ready {
    let known = socket.ready(Interest::READABLE | Interest::WRITABLE).now_or_never();
    known.and_then(Result::ok).unwrap_or(Ready::EMPTY)
}

/// A whole response, where the HTTP library has no way to give one.
fn response(Trouble { status, failure, .. }: Trouble) -> Vec<u8> {
    let body = reply::line(&failure);
    let fields = format!("content-type: {JSON}\r\ncontent-length: {}", body.len());
    [format!("HTTP/1.1 {status}\r\n{fields}\r\nconnection: close\r\n\r\n").into(), body].concat()
}

impl Pace {
    fn new() -> Self {
        Self { state: State::Head, lasted: Duration::ZERO, unread: None, backlog: None }
    }

    /// Notes that a handler has a request. One that may have waited long behind others is as old as
    /// one that has waited through a nap.
    fn take(&mut self, entrance: Entrance) -> Entrance {
        self.enter(State::Taken);
        let is_old = self.backlog.get_or_insert_with(Age::zero).is_over(naps::SHORTEST);
        match entrance {
            Entrance::Main(_) if is_old => Entrance::Main(naps::Count::UNKNOWN),
            _ => entrance,
        }
    }

    fn enter(&mut self, state: State) {
        (self.state, self.lasted) = (state, Duration::ZERO);
    }

    /// Gives the state if the connection must end in it.
    fn overdue_after_tick(&mut self, is_crowded: bool) -> Option<State> {
        self.lasted += TICK;
        if let Some(unread) = &mut self.unread {
            *unread += TICK;
            self.lasted = Duration::ZERO;
            return (*unread > UNREAD).then_some(State::Answering);
        }
        let limit = match self.state {
            State::Idle if is_crowded => IDLE_IN_A_CROWD,
            State::Idle => IDLE,
            State::Head => PATIENCE,
            State::Taken | State::Answering => Duration::MAX,
        };
        (self.lasted > limit).then_some(self.state)
    }
}

impl Answering {
    fn until_end_of<B>(self, body: B) -> impl hyper::body::Body<Data = B::Data, Error = B::Error>
    where
        B: hyper::body::Body,
    {
        self.0.lock().enter(State::Answering);
        http_body_util::BodyExt::map_err(body, move |error| {
            let _kept = &self;
            error
        })
    }
}

impl Drop for Answering {
    fn drop(&mut self) {
        self.0.lock().enter(State::Idle);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut *self.0.lock()).poll_read(context, buffer);
        let mut pace = self.1.lock();
        if buffer.filled().len() > before && pace.state == State::Idle {
            pace.enter(State::Head);
        } else if read.is_pending() && matches!(pace.state, State::Idle | State::Head) {
            pace.backlog = None;
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> Paced<'_, S> {
    fn noting<T>(&mut self, write: impl FnOnce(Pin<&mut S>) -> Poll<T>) -> Poll<T> {
        let written = write(Pin::new(&mut self.0.lock()));
        let mut pace = self.1.lock();
        pace.unread = written.is_pending().then(|| pace.unread.unwrap_or_default());
        written
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.noting(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.noting(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.noting(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.noting(|stream| stream.poll_shutdown(context))
    }
}
