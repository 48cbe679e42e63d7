//! Connections: accepting them, and deciding what each may do and hold.

mod access;
mod intake;
mod streams;

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, ready};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::{Request, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use shardroot_store::env::raise_descriptor_limit;
use shardroot_wire::{CONNECTION_WINDOW, FRAME_BYTES, STREAM_WINDOW};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tonic::{body::Body, service::Routes};
use tower::Service as _;

pub use access::Access;
pub(crate) use streams::Requests;

use crate::service::Service;
use intake::Intake;

/// The most connections to keep, if half of the process's descriptors is more.
const MAX_CONNECTIONS: usize = 20_000;
/// The most calls that one connection may have open.
const MAX_CALLS: u32 = 1024;
/// A connection may send this much ahead of the node, divided by the number open when it came.
const SHARED_WINDOW: usize = 128 << 20;
/// HTTP/2 allows no smaller window for a connection.
const SMALLEST_WINDOW: usize = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const PING_AFTER: Duration = Duration::from_secs(30);

/// What all of a node's connections share.
pub(crate) struct Front {
    service: Arc<Service>,
    routes: Routes,
    intake: Intake,
    cut: CancellationToken,
}

impl Front {
    pub fn new(service: &Arc<Service>, cut: CancellationToken) -> Arc<Self> {
        let (service, routes) = (service.clone(), service.routes());
        Arc::new(Self { service, routes, intake: Intake::new(), cut })
    }

    /// Accepts connections until the node stops.
    pub async fn accept(self: Arc<Self>, listener: TcpListener, tasks: TaskTracker) {
        // The other half of the descriptors is the store's.
        let limit = (raise_descriptor_limit() / 2).saturating_sub(32).clamp(1, MAX_CONNECTIONS);
        let Service { stopping, metrics, .. } = &*self.service;
        while let Some((socket, from)) = stopping.run_until_cancelled(next(&listener)).await {
            if metrics.connections.get() >= limit as i64 {
                metrics.turned_away.inc();
                tracing::debug!(%from, limit, "too many connections");
                continue;
            }
            metrics.connections.inc();
            let front = self.clone();
            tasks.spawn(async move {
                if let Some(Err(error)) = front.cut.run_until_cancelled(front.greet(socket)).await {
                    tracing::debug!(%from, %error, "a connection failed");
                }
                front.service.metrics.connections.dec();
            });
        }
    }

    async fn greet(
        self: &Arc<Self>,
        socket: TcpStream,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        socket.set_nodelay(true)?;
        let Some(tls) = &self.service.tls else {
            timeout(HANDSHAKE_TIMEOUT, socket.readable()).await??;
            return Ok(self.converse(socket, None).await?);
        };
        // Boxed, so that a plain connection's task does not carry room for a TLS one.
        Box::pin(async {
            let handshake = timeout(HANDSHAKE_TIMEOUT, tls.acceptor().accept(socket)).await?;
            let stream =
                handshake.inspect_err(|_| _ = self.service.metrics.bad_handshakes.inc())?;
            let access = Access::of(stream.get_ref().1.peer_certificates());
            Ok(self.converse(stream, Some(access)).await?)
        })
        .await
    }

    /// Serves one connection. Without TLS it has no `access` to check.
    async fn converse(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        access: Option<Access>,
    ) -> hyper::Result<()> {
        let front = self.clone();
        let dispatch = service_fn(move |request| front.dispatch(request, access));
        let open = if access == Some(Access::Peer) { 1 } else { self.open_connections() };
        let mut connection = pin!(settings(open).serve_connection(TokioIo::new(stream), dispatch));
        if let Some(end) = self.service.stopping.run_until_cancelled(&mut connection).await {
            return end;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }

    fn dispatch(
        &self,
        request: Request<Incoming>,
        access: Option<Access>,
    ) -> impl Future<Output = Result<hyper::Response<Body>, Infallible>> + use<> {
        let path = request.uri().path();
        if let Some(Err(denied)) = access.map(|access| access.check(path)) {
            self.service.metrics.denied.inc();
            return Either::Left(ready(Ok(denied.into_http())));
        }
        let meter = |request: Request<Incoming>| self.intake.meter(request.into_body());
        Either::Left(ready(Ok(match path {
            "/shardroot.v1.Store/CommitStream" => {
                streams::respond(self.service.commit_stream(streams::requests(meter(request))))
            }
            "/shardroot.v1.Store/ReadStream" => {
                streams::respond(self.service.read_stream(streams::requests(meter(request))))
            }
            _ => return Either::Right(self.routes.clone().call(self.metered(request))),
        })))
    }

    fn metered(&self, request: Request<Incoming>) -> Request<Body> {
        match Access::needed_for(request.uri().path()) {
            // Replication must not wait behind clients: they are waiting for it.
            Access::Peer => request.map(Body::new),
            _ => request.map(|body| self.intake.meter(body).into_body()),
        }
    }

    fn open_connections(&self) -> usize {
        self.service.metrics.connections.get().max(1) as usize
    }
}

/// HTTP/2 settings for a connection that is one of `open`. What a caller may send ahead is memory
/// that the node holds while it pushes back, so the windows shrink as connections multiply.
fn settings(open: usize) -> http2::Builder<TokioExecutor> {
    let window = (SHARED_WINDOW / open).clamp(SMALLEST_WINDOW, CONNECTION_WINDOW as usize) as u32;
    let mut settings = http2::Builder::new(TokioExecutor::new());
    settings
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_AFTER)
        .max_concurrent_streams(MAX_CALLS)
        // A caller may cancel all of its calls at once.
        .max_pending_accept_reset_streams(MAX_CALLS as usize)
        .initial_connection_window_size(window)
        .initial_stream_window_size(STREAM_WINDOW.min(window / 2))
        .max_frame_size(FRAME_BYTES.min(window / 4))
        .auto_date_header(false);
    settings
}

/// The next connection. Failures, such as running out of descriptors, pass.
pub(crate) async fn next(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}
