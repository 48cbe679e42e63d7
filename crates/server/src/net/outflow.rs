//! A bound on the memory of large answers to single reads, until their callers have them.
//!
//! A stream that is not read stops answering. Single calls have no such brake: a thousand gets of
//! an 8 MiB value cost their caller a few kilobytes.

use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::body::{Bytes, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Status, body::Body};

use super::streams::trailers;

const ROOM: usize = 256 << 20;
/// An answer up to this size needs no room, so callers that stop reading cannot block it.
const SMALL: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Outflow(Arc<Semaphore>);

/// An answer that holds its room until the connection lets go of its last byte.
struct Held {
    answer: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

impl Outflow {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(ROOM)))
    }

    /// Sends `body`, which is one message in one frame, or an error if there is no room for it.
    pub fn meter(self, body: Body) -> Body {
        Body::new(body.map_frame(move |frame| match frame.into_data() {
            Ok(answer) if answer.len() > SMALL => self.hold(answer),
            Ok(answer) => Frame::data(answer),
            Err(trailers) => trailers,
        }))
    }

    fn hold(&self, answer: Bytes) -> Frame<Bytes> {
        match self.0.clone().try_acquire_many_owned(answer.len().min(ROOM) as u32) {
            Ok(room) => Frame::data(Bytes::from_owner(Held { answer, _room: room })),
            Err(_) => trailers(&Status::resource_exhausted(
                "overloaded: too many large answers are on their way; read fewer at once",
            )),
        }
    }
}
