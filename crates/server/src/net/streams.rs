//! gRPC's framing, for the two streams that carry the load.
//!
//! tonic keeps one buffer for each direction of a stream, and never shrinks it: a thousand streams
//! that had each carried one 8 MiB value would hold 8 GiB until they closed. Here each message has a
//! buffer of its own.

use std::convert::Infallible;

use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::{Bytes, Frame};
use hyper::header::CONTENT_TYPE;
use hyper::{HeaderMap, Response};
use prost::Message;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Status, body::Body};

use super::intake::{Meter, PREFIX};

/// A caller's messages. Waiting for the next can be cancelled without losing any.
pub(crate) type Requests<T> = BoxStream<'static, Result<T, Status>>;

pub(super) fn requests<T: Message + Default + 'static>(meter: Meter) -> Requests<T> {
    Box::pin(stream::try_unfold(meter, |mut meter| async {
        let Some(message) = meter.message().await? else { return Ok(None) };
        Ok(Some((shardroot_wire::decode(message)?, meter)))
    }))
}

/// Sends framed `replies` up to the first error, which becomes the call's status.
pub(super) fn respond(
    replies: impl Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
) -> Response<Body> {
    let frames = stream::unfold(Some(replies), |replies| async {
        let mut replies = replies?;
        Some(match replies.next().await {
            Some(Ok(reply)) => (Frame::data(reply), Some(replies)),
            Some(Err(status)) => (trailers(&status), None),
            None => (trailers(&Status::ok("")), None),
        })
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

pub(crate) fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut frame = Vec::with_capacity(PREFIX + length);
    frame.push(0);
    frame.extend((length as u32).to_be_bytes());
    message.encode_raw(&mut frame);
    frame.into()
}

pub(super) fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    // It fails only on binary details, which no status here has.
    status.add_header(&mut trailers).ok();
    Frame::trailers(trailers)
}
