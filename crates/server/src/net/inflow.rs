//! A call's request body, which holds small frames joined.
//!
//! h2 spends about 256 bytes on each unread frame, however small, which flow control does not count.
//! So frames leave h2 at once, and the window opens only for what the call has taken.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::future::{AbortHandle, abortable};
use h2::{FlowControl, Reason, RecvStream};
use hyper::body::{Body, Bytes, Frame};
use parking_lot::Mutex;

/// h2 counts each unread frame that has less data than this.
pub(super) const SMALL_FRAME: usize = 256;

pub(super) struct Inflow {
    unread: Arc<Mutex<Unread>>,
    pump: AbortHandle,
}

struct Unread {
    pieces: VecDeque<Bytes>,
    /// The small frames behind those.
    joined: Vec<u8>,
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
            // tonic would take `CANCEL` for a request's proper end.
            unread.put(Some(Err(Reason::CONNECT_ERROR.into())));
        }
    }
}

impl Inflow {
    /// Also gives its pump, for the connection to run.
    pub fn new(mut stream: RecvStream) -> (Self, impl Future + Send) {
        let (pieces, joined, end, reader) = Default::default();
        let window = stream.flow_control().clone();
        let unread = Arc::new(Mutex::new(Unread { pieces, joined, end, reader, window }));
        let filler = Filler(unread.clone());
        let (pumping, pump) = abortable(filler.pump(stream));
        (Self { unread, pump }, pumping)
    }
}

impl Unread {
    fn put(&mut self, next: Option<Result<Bytes, h2::Error>>) {
        match next {
            Some(Ok(data)) if data.len() < SMALL_FRAME => self.joined.extend(&data),
            Some(Ok(data)) => {
                let joined = self.take_joined();
                self.pieces.extend(joined.into_iter().chain([data]));
            }
            Some(Err(error)) => self.end = Some(Err(error)),
            None => self.end = Some(Ok(())),
        }
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn take_joined(&mut self) -> Option<Bytes> {
        (!self.joined.is_empty()).then(|| std::mem::take(&mut self.joined).into())
    }

    fn take(&mut self) -> Option<Bytes> {
        let data = self.pieces.pop_front().or_else(|| self.take_joined())?;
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
        let mut unread = self.unread.lock();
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

impl Drop for Inflow {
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
