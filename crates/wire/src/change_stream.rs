//! `Store.Watch` and `Feeds.Snapshot`, for a caller that counts its memory.
//!
//! tonic gathers a whole message before its caller sees the length, and keeps the buffer of the largest.
//! Here each message has a buffer of its own, which ends with the last value that was decoded from it.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::Pin;

use hyper::body::Body as _;
use hyper::header::{CONTENT_TYPE, TE};
use hyper::{HeaderMap, Request, StatusCode};
use prost::Message;
use prost::bytes::Buf;
use shardroot_types::Bytes;
use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::{decode, pb};

/// A flag for compression, and a length.
const PREFIX: usize = 5;

/// Stands for memory that has been counted, until it is dropped.
pub type Counted = Box<dyn Send>;

/// The answers of one call.
pub struct ChangeStream<M = pb::ChangeBatch> {
    body: Body,
    unread: Bytes,
    prefix: Vec<u8>,
    /// The message that is arriving, and its length.
    coming: Option<(Buffer, usize)>,
    kind: PhantomData<fn() -> M>,
}

struct Buffer {
    bytes: Vec<u8>,
    _counted: Option<Counted>,
}

impl ChangeStream {
    /// Makes the call.
    pub async fn watch(channel: Channel, request: &pb::WatchRequest) -> Result<Self, Status> {
        Self::open(channel, "/shardroot.v1.Store/Watch", request).await
    }
}

impl ChangeStream<pb::SnapshotChunk> {
    /// Makes the call.
    pub async fn snapshot(channel: Channel, request: &pb::LookRequest) -> Result<Self, Status> {
        Self::open(channel, "/shardroot.v1.Feeds/Snapshot", request).await
    }
}

impl<M: Message + Default + 'static> ChangeStream<M> {
    async fn open(channel: Channel, path: &str, request: &impl Message) -> Result<Self, Status> {
        let length = (request.encoded_len() as u32).to_be_bytes();
        let message = [&[0], &length[..], &request.encode_to_vec()].concat();
        let request = Request::post(path)
            .header(CONTENT_TYPE, "application/grpc")
            .header(TE, "trailers")
            .body(Body::new(http_body_util::Full::new(Bytes::from(message))))
            .expect("its head is valid");
        let response =
            channel.oneshot(request).await.map_err(|it| Status::from_error(it.into()))?;
        check(response.headers())?;
        if response.status() != StatusCode::OK {
            return Err(Status::unknown(format!("it is no node: {}", response.status())));
        }
        let (unread, prefix, coming, kind) = Default::default();
        Ok(Self { body: response.into_body(), unread, prefix, coming, kind })
    }

    /// The next batch, or `None` at the end. `count` gets its length before any more of it is read.
    /// It may be cancelled, but must not be called after an error.
    pub async fn next<E: From<Status>>(
        &mut self,
        count: impl Fn(usize) -> Result<Option<Counted>, E>,
    ) -> Result<Option<M>, E> {
        loop {
            let (into, length) = match &mut self.coming {
                Some((buffer, length)) => (&mut buffer.bytes, *length),
                None => (&mut self.prefix, PREFIX),
            };
            let taken = self.unread.len().min(length - into.len());
            into.extend_from_slice(&self.unread[..taken]);
            self.unread.advance(taken);
            if into.len() < length {
                let frame = poll_fn(|it| Pin::new(&mut self.body).poll_frame(it)).await;
                let Some(frame) = frame.transpose()? else { return Ok(None) };
                frame.trailers_ref().map_or(Ok(()), check)?;
                self.unread = frame.into_data().unwrap_or_default();
            } else if let Some((whole, _)) = self.coming.take() {
                if self.unread.is_empty() {
                    // It would keep the connection's buffer.
                    self.unread = Bytes::new();
                }
                return Ok(Some(decode(Bytes::from_owner(whole)).map_err(garbled)?));
            } else {
                let [0, a, b, c, d] = self.prefix[..] else { return Err(garbled(()).into()) };
                let length = u32::from_be_bytes([a, b, c, d]) as usize;
                let buffer = Buffer { _counted: count(length)?, bytes: Vec::with_capacity(length) };
                self.coming = Some((buffer, length));
                self.prefix.clear();
            }
        }
    }
}

impl pb::ChangeBatch {
    /// Its length in a stream.
    pub fn bytes(&self) -> usize {
        self.encoded_len()
    }
}

fn check(headers: &HeaderMap) -> Result<(), Status> {
    Status::from_header_map(headers).filter(|it| it.code() != Code::Ok).map_or(Ok(()), Err)
}

fn garbled<T>(_: T) -> Status {
    Status::unknown("the feed's answer is garbled")
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::{FutureExt, stream};
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    #[test]
    fn batches_come_whole_from_any_pieces_and_are_counted_while_a_value_lives() {
        let put = shardroot_types::Op::Put { shard: 1, key: "k".into(), value: "value".into() };
        let changes = vec![pb::Change { ops: vec![put.into()], ..<_>::default() }];
        let batches = [pb::ChangeBatch { changes, ..<_>::default() }, <_>::default()];
        let frame = |it: &pb::ChangeBatch| {
            [vec![0, 0, 0, 0, it.encoded_len() as u8], it.encode_to_vec()].concat()
        };
        let bytes = batches.each_ref().map(frame).concat();
        for size in 1..=bytes.len() {
            let piece = |it| Ok::<_, Status>(Frame::data(Bytes::copy_from_slice(it)));
            let pieces = stream::iter(Vec::from_iter(bytes.chunks(size).map(piece)));
            let (unread, prefix, coming, kind) = Default::default();
            let mut stream: ChangeStream = ChangeStream {
                body: Body::new(StreamBody::new(pieces)),
                unread,
                prefix,
                coming,
                kind,
            };
            let room = Arc::new(());
            let count = |_| Ok::<_, Status>(Some(Box::new(room.clone()) as Counted));
            let mut next = || stream.next(count).now_or_never().unwrap().unwrap();
            let found = Vec::from_iter(std::iter::from_fn(&mut next));
            assert_eq!((&found[..], Arc::strong_count(&room)), (&batches[..], 2));
            drop(found);
            assert_eq!(Arc::strong_count(&room), 1);
        }
    }
}
