//! A call's request body, which holds small frames joined.
//!
//! h2 ends a connection that leaves about a hundred small frames unread, though its caller has kept
//! to flow control. So frames leave h2 at once, and the window opens only for what the call has taken.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures_util::future::{AbortHandle, abortable};
use h2::{FlowControl, RecvStream};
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

impl Inflow {
    /// Also gives its pump, for the connection to run.
    pub fn new(mut stream: RecvStream) -> (Self, impl Future + Send) {
        let (pieces, joined, end, reader) = Default::default();
        let window = stream.flow_control().clone();
        let unread = Arc::new(Mutex::new(Unread { pieces, joined, end, reader, window }));
        let filled = unread.clone();
        let (pumping, pump) = abortable(async move {
            while filled.lock().end.is_none() {
                let next = stream.data().await;
                filled.lock().put(next);
            }
        });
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
