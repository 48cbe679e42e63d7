//! Ends a connection to a proxy that speaks HTTP/2, once the node behind that is silent.
//!
//! Pings reach only the proxy. So while a call waits and no message comes, the node is asked `Locate`.
//! That has a connection of its own, since the silent one may have no room for a call. All lines
//! that share their [`Names`] share one question to each address.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tonic::Code;

use super::Line;
use super::signs::{End, Signs};
use crate::direct::Connection;
use crate::pb::{self, store_client::StoreClient};
use crate::{Names, PING_AFTER, Tls};

/// What has come on a line's connections.
#[derive(Default)]
pub struct Received {
    /// All bytes.
    pub bytes: AtomicU64,
    /// Those that only the node can have caused.
    pub nodes: AtomicU64,
    /// The last connection to show its other end had a proxy there.
    is_proxied: AtomicBool,
}

impl Received {
    /// Counts bytes as they leave the socket, since TLS shows only whole records.
    pub fn note(&self, bytes: &[u8]) {
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        if !self.is_proxied.load(Relaxed) {
            self.nodes.fetch_add(bytes.len() as u64, Relaxed);
        }
    }
}

/// By address, for as long as any line needs it.
#[derive(Default)]
pub struct Inquiries(Mutex<HashMap<Arc<str>, Weak<Inquiry>>>);

/// When the node last answered, and on which line. Whoever asks holds the lock.
type Inquiry = tokio::sync::Mutex<Option<(Instant, Line)>>;

impl Inquiries {
    fn of(&self, addr: &Arc<str>) -> Arc<Inquiry> {
        let mut all = self.0.lock();
        all.get(addr).and_then(Weak::upgrade).unwrap_or_else(|| {
            let inquiry = Arc::default();
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(addr.clone(), Arc::downgrade(&inquiry));
            inquiry
        })
    }
}

/// Watches the node of one connection.
pub struct Vigil {
    pub addr: Arc<str>,
    pub tls: Option<Tls>,
    pub names: Names,
    pub received: Arc<Received>,
    /// How long the node has to answer.
    pub patience: Duration,
    /// It knows whether a call waits. A line that has none is kept only while one does.
    pub connection: Arc<OnceLock<Connection>>,
}

impl Vigil {
    /// Ends when the node has left a question unanswered. It counts beats, since the node is not to
    /// blame while this side stands still.
    pub async fn keep(self) {
        let is_due = || self.connection.get().is_none_or(Connection::is_due);
        let mut inquiry = None;
        loop {
            let (since, before) = (Instant::now(), self.received.nodes.load(Relaxed));
            let is_silent = || self.received.nodes.load(Relaxed) == before && is_due();
            sleep(PING_AFTER).await;
            inquiry.take_if(|_| !is_due());
            if !is_silent() {
                continue;
            }
            let inquiry = inquiry.get_or_insert_with(|| self.names.inquiries.of(&self.addr));
            let (mut answer, mut waited) =
                (pin!(self.await_answer(inquiry, since)), Duration::ZERO);
            while tokio::time::timeout(PING_AFTER, &mut answer).await.is_err() && is_silent() {
                waited += PING_AFTER;
                if waited >= self.patience {
                    return;
                }
            }
        }
    }

    /// Waits until the node has answered anyone after `since`.
    async fn await_answer(&self, inquiry: &Inquiry, since: Instant) {
        let mut last = inquiry.lock().await;
        while last.as_ref().is_none_or(|(at, _)| *at < since) {
            // A line is used again only after an answer.
            let kept = last.take().map(|(_, line)| line).filter(|it| !it.is_outdated());
            let line = kept.unwrap_or_else(|| {
                Line::dial_untimed(&self.addr, self.tls.as_ref(), &self.names)
                    .expect("it has been dialled before")
            });
            let mut node = StoreClient::new(line.channel.clone());
            match node.locate(pb::LocateRequest::default()).await.map_err(|it| it.code()) {
                // A proxy has other words for a node that it cannot reach.
                Ok(_) | Err(Code::PermissionDenied | Code::ResourceExhausted) => {
                    *last = Some((Instant::now(), line));
                }
                Err(_) => sleep(PING_AFTER / 2).await,
            }
        }
    }
}

/// A socket, inside any TLS, that counts what a proxy passes on, and fails when its vigil ends.
pub struct Watched<S> {
    socket: S,
    signs: Signs,
    received: Arc<Received>,
    /// It is begun if the other end turns out to be a proxy.
    vigil: Option<BoxFuture<'static, ()>>,
    begun: Option<Fuse<AbortOnDropHandle<()>>>,
}

impl<S> Watched<S> {
    pub fn new(socket: S, received: Arc<Received>, vigil: Option<BoxFuture<'static, ()>>) -> Self {
        Self { socket, signs: Signs::default(), received, vigil, begun: None }
    }

    fn note(&mut self, bytes: &[u8]) {
        let (was, passed) = (self.signs.end, self.signs.take(bytes));
        if self.signs.end != was {
            let is_proxy = self.signs.end == End::Proxy;
            self.received.is_proxied.store(is_proxy, Relaxed);
            let vigil = self.vigil.take().filter(|_| is_proxy);
            self.begun = vigil.map(|it| AbortOnDropHandle::new(tokio::spawn(it)).fuse());
        }
        if passed > 0 {
            self.received.nodes.fetch_add(passed as u64, Relaxed);
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.begun.as_mut().is_some_and(|it| it.poll_unpin(context).is_ready()) {
            let why = "the node behind its proxy does not answer";
            return Poll::Ready(Err(io::Error::new(ErrorKind::TimedOut, why)));
        }
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.note(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
