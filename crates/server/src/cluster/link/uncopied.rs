//! Sends envelopes without copying their large batches.
//!
//! tonic would encode each into a buffer of the link's own, which stays as large as the largest. The
//! bytes on the wire are the same.

use std::convert::Infallible;
use std::task::{Context, Poll};

use futures_util::{Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::Request;
use hyper::body::{Bytes, Frame};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use shardroot_wire::pb::Envelope;
use shardroot_wire::pb::peer_client::PeerClient;
use tonic::body::Body;
use tonic::transport::Channel;
use tonic::{Response, Status, Streaming};
use tower::Service;

const BATCHES_FIELD: u32 = 3;
/// A smaller batch is copied, so that its message is one frame.
const LARGE_BATCH: usize = 256 << 10;

/// Calls `Link` with `envelopes`.
pub async fn link(
    channel: Channel,
    envelopes: impl Stream<Item = Envelope> + Send + 'static,
) -> Result<Response<Streaming<Envelope>>, Status> {
    let pieces = envelopes.map(pieces).flat_map(stream::iter);
    let body = Body::new(StreamBody::new(pieces.map(Frame::data).map(Ok::<_, Infallible>)));
    PeerClient::new(WithBody(channel, body)).link(stream::empty()).await
}

/// The gRPC message that holds `envelope`.
fn pieces(mut envelope: Envelope) -> Vec<Bytes> {
    let len = envelope.encoded_len();
    let large = envelope.batches.iter().map(Bytes::len).filter(|&len| len >= LARGE_BATCH);
    let (mut pieces, mut small) = (Vec::new(), Vec::with_capacity(5 + len - large.sum::<usize>()));
    small.push(0);
    small.extend((len as u32).to_be_bytes());
    let batches = std::mem::take(&mut envelope.batches);
    envelope.encode_raw(&mut small);
    for batch in batches {
        encode_key(BATCHES_FIELD, WireType::LengthDelimited, &mut small);
        encode_varint(batch.len() as u64, &mut small);
        match batch.len() {
            ..LARGE_BATCH => small.extend_from_slice(&batch),
            _ => pieces.extend([std::mem::take(&mut small).into(), batch]),
        }
    }
    pieces.extend((!small.is_empty()).then(|| small.into()));
    pieces
}

/// A channel whose one request gets this body.
struct WithBody(Channel, Body);

impl Service<Request<Body>> for WithBody {
    type Response = <Channel as Service<Request<Body>>>::Response;
    type Error = <Channel as Service<Request<Body>>>::Error;
    type Future = <Channel as Service<Request<Body>>>::Future;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        self.0.call(request.map(|_| std::mem::take(&mut self.1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pieces_are_the_usual_message_and_share_its_large_batches() {
        let large = Bytes::from(vec![7; LARGE_BATCH]);
        let batches = vec![Bytes::new(), large.clone(), large.clone(), "small".into()];
        let envelope = Envelope { head: "head".into(), batches, ..Envelope::default() };
        let (usual, pieces) = (envelope.encode_to_vec(), pieces(envelope));
        assert!(
            pieces.concat() == [&[0][..], &(usual.len() as u32).to_be_bytes(), &usual].concat()
        );
        assert_eq!(pieces.iter().filter(|piece| piece.as_ptr() == large.as_ptr()).count(), 2);
    }
}
