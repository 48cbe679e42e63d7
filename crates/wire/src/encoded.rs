//! What the streams of encoded commits and of encoded queries share.

use std::marker::PhantomData;

use prost::Message;
use prost::bytes::BufMut;
use prost::encoding::{WireType, encode_key, uint64};
use shardroot_types::{Bytes, Seq};
use tonic::client::Grpc;
use tonic::codec::{Codec, EncodeBuf, Encoder};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::codegen::tokio_stream::Stream;
use tonic::transport::Channel;
use tonic::{Request, Response, Status, Streaming};

use crate::codec::{Decoder, check_alone};

/// The field numbers of a request's `group`, and of `Group.tenure`.
const GROUP: u32 = 15;
const TENURE: u32 = 3;

/// A request's fields. A tenure goes behind them as a second `group`, which a decoder merges with the
/// first. So a request is encoded once, however often its group moves.
#[derive(Clone, PartialEq)]
pub(crate) struct Encoded {
    fields: Bytes,
    tenure: Seq,
}

impl Encoded {
    pub fn new(request: &impl Message) -> Self {
        Self { fields: request.encode_to_vec().into(), tenure: 0 }
    }

    pub fn under(&self, tenure: Seq) -> Self {
        Self { tenure, ..self.clone() }
    }

    pub fn fields(&self) -> Bytes {
        self.fields.clone()
    }

    /// Its size, unless no node would take it with so many `more` bytes.
    pub fn checked_len(&self, more: usize) -> Result<usize, Status> {
        check_alone(&self.fields, more).map(|()| self.len() + more)
    }

    pub fn len(&self) -> usize {
        let group = 2 + uint64::encoded_len(TENURE, &self.tenure);
        self.fields.len() + if self.tenure == 0 { 0 } else { group }
    }

    pub fn put(&self, out: &mut impl BufMut) {
        out.put_slice(&self.fields);
        if self.tenure != 0 {
            encode_key(GROUP, WireType::LengthDelimited, out);
            out.put_u8(uint64::encoded_len(TENURE, &self.tenure) as u8);
            uint64::encode(TENURE, &self.tenure, out);
        }
    }
}

/// A message of a [`Call`](crate::Call).
pub trait Batch: Send + Sync + 'static {
    /// The call's path.
    const PATH: &str;
    /// A message of its response.
    type Answers: Message + Default + 'static;

    /// Appends its fields.
    fn encode(&self, out: &mut impl BufMut);

    /// How many bytes those take.
    fn encoded_len(&self) -> usize;

    /// How many requests it has. Each gets one answer.
    fn requests(&self) -> usize;

    /// How many requests these answer.
    fn answered(answers: &Self::Answers) -> usize;
}

pub(crate) async fn open<B: Batch>(
    channel: Channel,
    request: Request<impl Stream<Item = B> + Send + 'static>,
) -> tonic::Result<Response<Streaming<B::Answers>>> {
    let mut grpc = Grpc::new(channel).max_decoding_message_size(usize::MAX);
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let path = PathAndQuery::from_static(B::PATH);
    grpc.streaming(request, path, BatchCodec(PhantomData)).await
}

struct BatchCodec<B>(PhantomData<B>);

impl<B: Batch> Codec for BatchCodec<B> {
    type Encode = B;
    type Decode = B::Answers;
    type Encoder = Self;
    type Decoder = Decoder<B::Answers>;

    fn encoder(&mut self) -> Self {
        Self(PhantomData)
    }

    fn decoder(&mut self) -> Self::Decoder {
        Decoder::default()
    }
}

impl<B: Batch> Encoder for BatchCodec<B> {
    type Item = B;
    type Error = Status;

    fn encode(&mut self, batch: B, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        batch.encode(out);
        Ok(())
    }
}
