//! A bound on the memory of large answers, until their callers have them.
//!
//! A thousand gets of an 8 MiB value cost their caller a few kilobytes, and it need not read them.

use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::body::{Bytes, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Status, body::Body};

use super::streams::trailers;

/// What a node's single calls may hold, and its read streams as much again.
pub(crate) const NODE_ROOM: usize = 256 << 20;
/// An answer up to this size needs no room, so callers that stop reading cannot block it.
pub(crate) const SMALL_ANSWER: usize = 64 << 10;

#[derive(Clone)]
pub(crate) struct Outflow {
    room: Arc<Semaphore>,
    size: usize,
}

struct Held<R> {
    answer: Bytes,
    _room: R,
}

impl<R> AsRef<[u8]> for Held<R> {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

/// Makes `answer` hold `room` until the connection lets go of its last byte.
pub(crate) fn holding(answer: Bytes, room: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Held { answer, _room: room })
}

pub(crate) fn no_room() -> Status {
    Status::resource_exhausted(
        "overloaded: too many large answers are on their way; read fewer at once",
    )
}

impl Outflow {
    pub fn new(size: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(size)), size }
    }

    pub fn try_take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().try_acquire_many_owned(bytes.min(self.size) as u32).ok()
    }

    pub async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let room = self.room.clone().acquire_many_owned(bytes.min(self.size) as u32).await;
        room.expect("it is never closed")
    }

    /// Sends `body`, which is one message in one frame, or an error if there is no room for it.
    pub fn meter(self, body: Body) -> Body {
        Body::new(body.map_frame(move |frame| match frame.into_data() {
            Ok(answer) if answer.len() > SMALL_ANSWER => self.hold(answer),
            Ok(answer) => Frame::data(answer),
            Err(trailers) => trailers,
        }))
    }

    fn hold(&self, answer: Bytes) -> Frame<Bytes> {
        match self.try_take(answer.len()) {
            Some(room) => Frame::data(holding(answer, room)),
            None => trailers(&no_room()),
        }
    }
}
