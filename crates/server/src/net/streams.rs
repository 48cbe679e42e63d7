//! gRPC's framing, for the streams that clients open.
//!
//! tonic keeps one buffer for each direction of a stream, and never shrinks it: a thousand streams
//! that had each carried one 8 MiB value would hold 8 GiB until they closed. Here each message has a
//! buffer of its own.

use std::convert::Infallible;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::{Bytes, Frame};
use hyper::header::CONTENT_TYPE;
use hyper::{HeaderMap, Response};
use prost::Message;
use shardroot_wire::{Malformed, PREFIX};
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Status, body::Body};

use super::intake::Meter;

/// A caller's messages. Waiting for the next can be cancelled without losing any.
pub(crate) type Requests<T> = BoxStream<'static, Result<T, Status>>;

pub(super) fn encoded_requests(meter: Meter) -> impl Stream<Item = Result<Bytes, Status>> {
    stream::try_unfold(meter, |mut meter| async {
        Ok(meter.message().await?.map(|message| (message, meter)))
    })
}

/// The body that `messages` came in.
pub(super) fn body_of(messages: Requests<Bytes>) -> Body {
    Body::new(StreamBody::new(messages.map(|message| {
        let mut framed = Framed::with_capacity(0);
        framed.buffer().extend_from_slice(&message?);
        Ok::<_, Status>(Frame::data(framed.finish()))
    })))
}

/// Answers a call that has one request with the framed replies that `open` gives for it.
pub(super) fn serve<T: Message + Default + 'static, R>(
    mut requests: Requests<Bytes>,
    open: impl FnOnce(T) -> BoxFuture<'static, Result<R, Status>> + Send + 'static,
) -> BoxFuture<'static, Result<Response<Body>, Infallible>>
where
    R: Stream<Item = Result<Bytes, Status>> + Send + Unpin + 'static,
{
    Box::pin(async {
        let opened = async {
            let request = requests.next().await.ok_or(Malformed("the call has no request"))?;
            drop(requests);
            open(shardroot_wire::decode(request?)?).await
        };
        Ok(opened.await.map_or_else(Status::into_http, respond))
    })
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

/// Sends the one framed `reply` of a call that has succeeded.
pub(super) fn respond_once(reply: Bytes) -> Response<Body> {
    let ok = HeaderMap::from_iter([(Status::GRPC_STATUS, 0.into())]);
    let frames = [Frame::data(reply), Frame::trailers(ok)].map(Ok::<_, Infallible>);
    let mut response = Response::new(Body::new(StreamBody::new(stream::iter(frames))));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

/// A message that is being written behind its prefix.
pub(crate) struct Framed(Vec<u8>);

impl Framed {
    pub fn with_capacity(capacity: usize) -> Self {
        let mut frame = Vec::with_capacity(PREFIX + capacity);
        frame.extend([0; PREFIX]);
        Self(frame)
    }

    /// Where to append the message's fields.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    pub fn len(&self) -> usize {
        self.0.len() - PREFIX
    }

    pub fn finish(self) -> Bytes {
        self.into_vec().into()
    }

    pub fn into_vec(mut self) -> Vec<u8> {
        let length = (self.len() as u32).to_be_bytes();
        self.0[1..PREFIX].copy_from_slice(&length);
        self.0
    }
}

pub(crate) fn frame(message: &impl Message) -> Bytes {
    let mut frame = Framed::with_capacity(message.encoded_len());
    message.encode_raw(frame.buffer());
    frame.finish()
}

pub(super) fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    // It fails only on binary details, which no status here has.
    status.add_header(&mut trailers).ok();
    Frame::trailers(trailers)
}
