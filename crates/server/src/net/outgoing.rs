//! Follows each commit's reply down to the socket, where its root counts as returned.
//!
//! A reply can wait for flow control, in HTTP/2's buffer, and in TLS's, and it dies with the node in
//! any of them. Two facts together show that it has passed all three. HTTP/2 consumes a reply's
//! bytes only as it encodes them for the connection, and drops them unconsumed if the call is
//! cancelled. And what it has encoded and not written is in its one buffer, which is the first
//! slice of its next write, and empty at a flush. So a reply is written once that slice has been
//! written and flushed. The large frame that may follow it can take seconds, and must not count.
//!
//! No library documents those facts, so `Cargo.toml` pins h2. In a new release, check its
//! `codec/framed_write.rs`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::{Body, Buf, Bytes};
use parking_lot::Mutex;
use shardroot_store::{Delivery, Sending, Seq};
use shardroot_wire::direct::Witness;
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
    /// Replies that HTTP/2 has encoded and that are not yet placed.
    encoded: Vec<Carried>,
}

/// A piece of a response's body.
#[derive(Default)]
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
    /// Replies that end within the next `ahead` bytes to be written, or before them.
    placed: Vec<Carried>,
    ahead: usize,
}

impl Label {
    pub fn set(&self, carried: Option<Carried>) {
        *self.0.lock() = carried;
    }

    pub(super) fn take(&self) -> Option<Carried> {
        self.0.lock().take()
    }
}

/// A direct call's connection says itself when a reply has passed.
impl Witness for Carried {
    fn attend(&self, write: &mut dyn FnMut() -> bool) {
        let _sending = self.delivery.begin();
        if write() {
            self.delivery.returned(self.root_seq);
        }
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
            let carried = label.as_ref().and_then(Label::take);
            let reply = carried.map(|carried| {
                self.0.lock().source = Some(carried.delivery.clone());
                (carried, self.clone())
            });
            Chunk { bytes, reply }
        };
        response.map(|body| body.map_frame(move |frame| frame.map_data(&chunk)))
    }

    pub fn track<S>(&self, stream: S) -> Tracked<S> {
        Tracked { stream, outgoing: self.clone(), sending: None, placed: Vec::new(), ahead: 0 }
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

impl<S: AsyncWrite + Unpin> Tracked<S> {
    /// Flushes, and returns the roots of the placed replies, whose bytes have all been written.
    fn flush_placed(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.send(|stream| stream.poll_flush(context)))?;
        for Carried { delivery, root_seq } in self.placed.drain(..).rev() {
            delivery.returned(root_seq);
        }
        self.sending = None;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tracked<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (this, first) = (self.get_mut(), slices.first().map_or(&[][..], |first| first));
        if this.ahead == 0 {
            if !this.placed.is_empty() {
                ready!(this.flush_placed(context))?;
            }
            this.placed.append(&mut this.outgoing.0.lock().encoded);
            this.ahead = if this.placed.is_empty() { 0 } else { first.len() };
        }
        if this.ahead == 0 {
            return this.send(|stream| stream.poll_write_vectored(context, slices));
        }
        let replies = &first[..first.len().min(this.ahead)];
        let count = ready!(this.send(|stream| stream.poll_write(context, replies)))?;
        this.ahead -= count;
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        debug_assert_eq!(this.ahead, 0, "HTTP/2 flushes only with its buffer empty");
        this.placed.append(&mut this.outgoing.0.lock().encoded);
        if !this.placed.is_empty() {
            return this.flush_placed(context);
        }
        let flushed = Pin::new(&mut this.stream).poll_flush(context);
        this.sending = None;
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use shardroot_store::{Commit, Options, Store};
    use tokio::io::AsyncWriteExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_reply_is_returned_while_the_frame_behind_it_still_waits() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        let (done, saved) = oneshot::channel();
        store.forward(Commit::new().put(0, "k", "v"), |outcome| drop(done.send(outcome)));
        let root_seq = saved.await.unwrap().unwrap().root_seq;

        let (outgoing, (socket, _caller)) = (Outgoing::default(), tokio::io::duplex(1000));
        outgoing.0.lock().encoded.push(Carried { delivery: store.delivery(), root_seq });
        let mut frames = Bytes::from(vec![0; 100]).chain(Bytes::from(vec![0; 100_000]));
        assert!(outgoing.track(socket).write_all_buf(&mut frames).now_or_never().is_none());
        let is_returned = async {
            while store.stats().returned_seq < root_seq {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(30), is_returned).await.unwrap();
    }
}
