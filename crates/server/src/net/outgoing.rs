//! Follows each commit's reply down to the socket, where its root counts as returned.
//!
//! A reply can wait for flow control, in HTTP/2's buffer, and in TLS's, and it dies with the node in
//! any of them. Two facts together show that it has passed all three. HTTP/2 consumes a reply's
//! bytes only as it encodes them for the connection, and drops them unconsumed if the call is
//! cancelled. And it flushes the connection only with its own buffer empty. So a reply is written
//! when the first flush after its last byte was consumed has ended.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::{Body, Buf, Bytes};
use parking_lot::Mutex;
use shardroot_store::{Delivery, Sending, Seq};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tonic::Status;

/// The latest root in a reply, and the store that it is from.
#[derive(Clone)]
pub(crate) struct Carried {
    pub delivery: Delivery,
    pub root_seq: Seq,
}

/// An extension of a response. It says what the body's next message carries.
#[derive(Clone, Default)]
pub(crate) struct Label(Arc<Mutex<Option<Carried>>>);

/// The replies that one connection has yet to write.
#[derive(Clone, Default)]
pub(super) struct Outgoing(Arc<Mutex<Unwritten>>);

#[derive(Default)]
struct Unwritten {
    /// The store that replied last, on a connection that has had a commit.
    source: Option<Delivery>,
    /// Replies that HTTP/2 has encoded since the last flush.
    encoded: Vec<Carried>,
}

/// A piece of a response's body.
pub(super) struct Chunk {
    bytes: Bytes,
    reply: Option<(Carried, Outgoing)>,
}

/// A connection's stream, between HTTP/2 and TLS.
pub(super) struct Tracked<S> {
    stream: S,
    outgoing: Outgoing,
    /// Held from a write until the flush that follows it, or until the socket is full.
    sending: Option<Sending>,
}

impl Label {
    pub fn set(&self, carried: Option<Carried>) {
        *self.0.lock() = carried;
    }
}

impl Outgoing {
    /// Follows the messages of `response`, if it has a [`Label`].
    pub fn follow(
        self,
        mut response: Response<tonic::body::Body>,
    ) -> Response<impl Body<Data = Chunk, Error = Status>> {
        let label = response.extensions_mut().remove::<Label>();
        let chunk = move |bytes| {
            let carried = label.as_ref().and_then(|label| label.0.lock().take());
            let reply = carried.map(|carried| {
                self.0.lock().source = Some(carried.delivery.clone());
                (carried, self.clone())
            });
            Chunk { bytes, reply }
        };
        response.map(|body| body.map_frame(move |frame| frame.map_data(&chunk)))
    }

    pub fn track<S>(&self, stream: S) -> Tracked<S> {
        Tracked { stream, outgoing: self.clone(), sending: None }
    }
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if let Some((carried, outgoing)) = self.reply.take_if(|_| self.bytes.is_empty()) {
            outgoing.0.lock().encoded.push(carried);
        }
    }
}

impl<S: Unpin> Tracked<S> {
    /// Takes a step that may put bytes in the socket.
    fn send<T>(
        &mut self,
        step: impl FnOnce(Pin<&mut S>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if self.sending.is_none() {
            self.sending = self.outgoing.0.lock().source.as_ref().and_then(Delivery::begin);
        }
        let result = step(Pin::new(&mut self.stream));
        if !matches!(result, Poll::Ready(Ok(_))) {
            // A caller that does not read must not make observers stale.
            self.sending = None;
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tracked<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.send(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.send(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = if self.outgoing.0.lock().encoded.is_empty() {
            Pin::new(&mut self.stream).poll_flush(context)
        } else {
            self.send(|stream| stream.poll_flush(context))
        };
        if let Poll::Ready(Ok(())) = flushed {
            for Carried { delivery, root_seq } in self.outgoing.0.lock().encoded.drain(..).rev() {
                delivery.returned(root_seq);
            }
        }
        self.sending = None;
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Tracked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}
