//! A commit stream whose commits were encoded beforehand.
//!
//! One task sends all of a client's commits. Following, copying and freeing their many small parts
//! from another core was most of its work, so each caller encodes its own. Only the identity is
//! left for later, since it changes from one sending to the next.

use prost::Message;
use prost::bytes::BufMut;
use prost::encoding::{WireType, encode_key, encode_varint, message};
use shardroot_types::{Bytes, Commit};
use tonic::client::Grpc;
use tonic::codec::{Codec, EncodeBuf, Encoder};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::codegen::tokio_stream::Stream;
use tonic::transport::Channel;
use tonic::{Request, Response, Status, Streaming};

use crate::codec::Decoder;
use crate::commit_batch::COMMITS;
use crate::pb;

/// The field number of `Commit.id`.
const ID: u32 = 1;

/// A [`pb::Commit`], with all but its identity encoded.
#[derive(Clone, PartialEq)]
pub struct EncodedCommit {
    /// Its identity.
    pub id: Option<pb::Identity>,
    rest: Bytes,
}

/// A [`pb::CommitBatch`], and more commits for it.
pub struct EncodedBatch {
    /// Everything else.
    pub head: pb::CommitBatch,
    /// They follow any in `head`.
    pub commits: Vec<EncodedCommit>,
}

impl From<Commit> for EncodedCommit {
    fn from(commit: Commit) -> Self {
        let mut commit = pb::Commit::from(commit);
        Self { id: commit.id.take(), rest: commit.encode_to_vec().into() }
    }
}

impl EncodedBatch {
    fn encode(&self, out: &mut impl BufMut) {
        self.head.encode_raw(out);
        for EncodedCommit { id, rest } in &self.commits {
            let id_len = id.as_ref().map_or(0, |id| message::encoded_len(ID, id));
            encode_key(COMMITS, WireType::LengthDelimited, out);
            encode_varint((id_len + rest.len()) as u64, out);
            id.iter().for_each(|id| message::encode(ID, id, out));
            out.put_slice(rest);
        }
    }
}

/// Calls `Store.CommitStream`.
pub async fn commit_stream(
    channel: Channel,
    batches: impl Stream<Item = EncodedBatch> + Send + 'static,
) -> tonic::Result<Response<Streaming<pb::OutcomeBatch>>> {
    let mut grpc = Grpc::new(channel).max_decoding_message_size(usize::MAX);
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let path = PathAndQuery::from_static("/shardroot.v1.Store/CommitStream");
    grpc.streaming(Request::new(batches), path, BatchCodec).await
}

struct BatchCodec;

impl Codec for BatchCodec {
    type Encode = EncodedBatch;
    type Decode = pb::OutcomeBatch;
    type Encoder = Self;
    type Decoder = Decoder<pb::OutcomeBatch>;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self::Decoder {
        Decoder::default()
    }
}

impl Encoder for BatchCodec {
    type Item = EncodedBatch;
    type Error = Status;

    fn encode(&mut self, batch: EncodedBatch, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        batch.encode(out);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shardroot_types::Identity;

    use super::*;

    #[test]
    fn a_batch_decodes_to_what_the_generated_types_hold() {
        let commits = [
            Commit::new(),
            Commit { id: Some(Identity::new("api", 7)), ..Commit::new() },
            Commit { id: Some(Identity::new("api", 8)), ..Commit::new().put(3, "k", vec![1; 300]) },
            Commit { skip_unchanged: true, ..Commit::new().delete(1, "k") },
        ];
        let head = pb::CommitBatch { fence: Some(9), ..Default::default() };
        let expected =
            pb::CommitBatch { commits: commits.clone().map(Into::into).into(), ..head.clone() };
        let mut bytes = Vec::new();
        EncodedBatch { head, commits: commits.map(Into::into).into() }.encode(&mut bytes);
        assert_eq!(pb::CommitBatch::decode(&bytes[..]).unwrap(), expected);
    }
}
