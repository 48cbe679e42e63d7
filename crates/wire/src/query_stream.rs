//! A stream of reads whose queries were encoded beforehand, as [commits are](crate::commit_stream).

use prost::Message;
use prost::bytes::BufMut;
use prost::encoding::{WireType, encode_key, encode_varint, uint64};
use shardroot_types::{Group, Read, Seq};

use crate::encoded::{Batch, Encoded};
use crate::{pb, repeated};

/// The field numbers of `ReadBatch.queries` and `Query.tag`.
const QUERIES: u32 = 2;
const TAG: u32 = 1;
/// Enough for a header and a lone query.
const USUAL_BYTES: usize = 256;

/// A [`pb::Query`] with no tag. Clones are cheap.
#[derive(Clone)]
pub struct EncodedQuery(Encoded);

/// A [`pb::ReadBatch`], and how many queries it has.
pub struct QueryBatch(Vec<u8>, usize);

impl EncodedQuery {
    /// Encodes `reads`.
    pub fn new(reads: Vec<Read>, group: Option<Group>) -> Self {
        Self(Encoded::new(&pb::Query {
            tag: 0,
            reads: repeated(reads),
            group: group.map(Into::into),
        }))
    }

    /// Its size, unless no node would take it.
    pub fn checked_len(&self) -> tonic::Result<usize> {
        self.0.checked_len(0)
    }

    /// The same, with its group's `tenure`.
    pub fn under(&self, tenure: Seq) -> Self {
        Self(self.0.under(tenure))
    }
}

impl QueryBatch {
    /// One with no queries.
    pub fn new(header: Option<pb::Header>) -> Self {
        let mut bytes = Vec::with_capacity(USUAL_BYTES);
        pb::ReadBatch { header, queries: Vec::new() }.encode(&mut bytes).expect("a list grows");
        Self(bytes, 0)
    }

    /// Adds a query.
    pub fn push(&mut self, tag: u64, EncodedQuery(rest): &EncodedQuery) {
        encode_key(QUERIES, WireType::LengthDelimited, &mut self.0);
        encode_varint((uint64::encoded_len(TAG, &tag) + rest.len()) as u64, &mut self.0);
        uint64::encode(TAG, &tag, &mut self.0);
        rest.put(&mut self.0);
        self.1 += 1;
    }
}

impl Batch for QueryBatch {
    const PATH: &str = "/shardroot.v1.Store/ReadStream";
    type Answers = pb::AnswerBatch;

    fn encode(&self, out: &mut impl BufMut) {
        out.put_slice(&self.0);
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn requests(&self) -> usize {
        self.1
    }

    fn answered(answers: &pb::AnswerBatch) -> usize {
        answers.replies.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_has_the_tenure_that_it_was_last_given() {
        let group = Group { lanes: vec!["bob".into()], tenure: 3, ..Group::new("acme") };
        let reads = vec![Read::Get { shard: 1, key: "k".into() }];
        let mut batch = QueryBatch::new(None);
        batch.push(
            7,
            &EncodedQuery::new(reads.clone(), Some(group.clone())).under(4).under(1 << 40),
        );
        let group = Some(Group { tenure: 1 << 40, ..group }.into());
        let expected = pb::Query { tag: 7, reads: repeated(reads), group };
        assert_eq!(pb::ReadBatch::decode(&batch.0[..]).unwrap().queries, [expected]);
    }
}
