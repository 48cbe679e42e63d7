//! A call's request body, which holds small frames joined.
//!
//! h2 spends about 256 bytes on each unread frame, however small, which flow control does not count.
//! So frames leave h2 at once, and the window opens only for what the call has taken.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::future::{AbortHandle, abortable};
use h2::{FlowControl, Reason, RecvStream};
use hyper::body::{Body, Bytes, Frame};
use parking_lot::Mutex;
use shardroot_wire::direct::{Incoming, Pieces, Received};

pub(super) enum Inflow {
    Http2(Pumped),
    Direct(Incoming),
}

pub(super) struct Pumped {
    unread: Arc<Mutex<Unread>>,
    pump: AbortHandle,
}

struct Unread {
    pieces: Pieces,
    end: Option<Result<(), h2::Error>>,
    reader: Option<Waker>,
    window: FlowControl,
}

/// Ends a body that is still open when its connection drops the pump.
struct Filler(Arc<Mutex<Unread>>);

impl Filler {
    async fn pump(self, mut stream: RecvStream) {
        while self.0.lock().end.is_none() {
            let next = stream.data().await;
            self.0.lock().put(next);
        }
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        let mut unread = self.0.lock();
        if unread.end.is_none() {
            unread.put(Some(Err(broken())));
        }
    }
}

/// tonic would take `CANCEL` for a request's proper end.
fn broken() -> h2::Error {
    Reason::CONNECT_ERROR.into()
}

impl Inflow {
    /// Also gives its pump, for the connection to run.
    pub fn new(mut stream: RecvStream) -> (Self, impl Future + Send) {
        let (pieces, end, reader) = Default::default();
        let window = stream.flow_control().clone();
        let unread = Arc::new(Mutex::new(Unread { pieces, end, reader, window }));
        let filler = Filler(unread.clone());
        let (pumping, pump) = abortable(filler.pump(stream));
        (Self::Http2(Pumped { unread, pump }), pumping)
    }
}

impl Unread {
    fn put(&mut self, next: Option<Result<Bytes, h2::Error>>) {
        match next {
            Some(Ok(data)) => self.pieces.push(data),
            Some(Err(error)) => self.end = Some(Err(error)),
            None => self.end = Some(Ok(())),
        }
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn take(&mut self) -> Option<Bytes> {
        let data = self.pieces.pop()?;
        // It fails only if h2 has taken the window back itself.
        self.window.release_capacity(data.len()).ok();
        Some(data)
    }
}

impl Body for Inflow {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let mut unread = match self.get_mut() {
            Self::Http2(pumped) => pumped.unread.lock(),
            Self::Direct(incoming) => {
                return incoming.poll_next(context).map(|next| match next {
                    Ok(Received::Data(data)) => Some(Ok(Frame::data(data))),
                    Ok(Received::End(_)) => None,
                    Err(_) => Some(Err(broken())),
                });
            }
        };
        if let Some(data) = unread.take() {
            Poll::Ready(Some(Ok(Frame::data(data))))
        } else if let Some(end) = &mut unread.end {
            Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err))
        } else {
            unread.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }
}

impl Drop for Pumped {
    fn drop(&mut self) {
        self.pump.abort();
    }
}

impl Drop for Unread {
    /// The connection's other calls need that window.
    fn drop(&mut self) {
        while self.take().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test]
    async fn a_body_fails_once_its_connection_is_gone() {
        let (near, far) = tokio::io::duplex(1000);
        let (mut calls, caller) = h2::client::handshake(far).await.unwrap();
        let head = hyper::Request::post("http://node/").body(()).unwrap();
        let _call = calls.send_request(head, false).unwrap();
        tokio::spawn(caller);
        let mut connection = h2::server::handshake(near).await.unwrap();
        let (request, _reply) = connection.accept().await.unwrap().unwrap();
        let (mut body, pump) = Inflow::new(request.into_body());
        drop((connection, pump));
        assert!(matches!(body.frame().now_or_never(), Some(Some(Err(_)))));
    }
}
