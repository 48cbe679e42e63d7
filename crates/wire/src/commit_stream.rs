//! A commit stream whose commits were encoded beforehand.
//!
//! One task sends all of a client's commits. Following, copying and freeing their many small parts
//! from another core was most of its work, so each caller encodes its own. Only the identity is
//! left for later, since it changes from one sending to the next.

use prost::Message;
use prost::bytes::BufMut;
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, key_len, message};
use shardroot_types::{Commit, Seq};

use crate::commit_batch::COMMITS;
use crate::encoded::{Batch, Encoded};
use crate::pb;

/// The field number of `Commit.id`.
const ID: u32 = 1;

/// A [`pb::Commit`], with all but its identity encoded.
#[derive(Clone, PartialEq)]
pub struct EncodedCommit {
    /// Its identity.
    pub id: Option<pb::Identity>,
    rest: Encoded,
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
        Self { id: commit.id.take(), rest: Encoded::new(&commit) }
    }
}

impl EncodedCommit {
    /// Whether both have one client's name and number.
    pub fn shares_identity(&self, other: &Self) -> bool {
        let ids = self.id.as_ref().zip(other.id.as_ref());
        ids.is_some_and(|(a, b)| (&a.client, a.number) == (&b.client, b.number))
    }

    /// Whether both are attempts of one commit.
    pub fn repeats(&self, other: &Self) -> bool {
        self.shares_identity(other) && self.rest == other.rest
    }

    /// What it was made from, but for its identity.
    pub fn decode(&self) -> Commit {
        let commit = pb::Commit::decode(self.rest.fields()).expect("it was encoded here");
        commit.attempt(None).unwrap_or_default()
    }

    /// Its size, unless no node would take it.
    pub fn checked_len(&self) -> tonic::Result<usize> {
        self.rest.checked_len(self.id.as_ref().map_or(0, Message::encoded_len))
    }

    /// The same, with its group's `tenure`.
    pub fn under(&self, tenure: Seq) -> Self {
        Self { id: self.id.clone(), rest: self.rest.under(tenure) }
    }

    fn len(&self) -> usize {
        self.id.as_ref().map_or(0, |id| message::encoded_len(ID, id)) + self.rest.len()
    }
}

impl Batch for EncodedBatch {
    const PATH: &str = "/shardroot.v1.Store/CommitStream";
    type Answers = pb::OutcomeBatch;

    fn encode(&self, out: &mut impl BufMut) {
        self.head.encode_raw(out);
        for commit @ EncodedCommit { id, rest } in &self.commits {
            encode_key(COMMITS, WireType::LengthDelimited, out);
            encode_varint(commit.len() as u64, out);
            id.iter().for_each(|id| message::encode(ID, id, out));
            rest.put(out);
        }
    }

    fn encoded_len(&self) -> usize {
        let field = |len: usize| key_len(COMMITS) + encoded_len_varint(len as u64) + len;
        self.head.encoded_len() + self.commits.iter().map(|it| field(it.len())).sum::<usize>()
    }

    fn requests(&self) -> usize {
        self.head.commits.len() + self.commits.len()
    }

    fn answered(answers: &pb::OutcomeBatch) -> usize {
        answers.unsaved.len() + answers.saved.iter().map(|it| it.positions.len()).sum::<usize>()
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
        let batch = EncodedBatch { head, commits: commits.map(Into::into).into() };
        batch.encode(&mut bytes);
        assert_eq!((batch.encoded_len(), batch.requests()), (bytes.len(), 4));
        assert_eq!(pb::CommitBatch::decode(&bytes[..]).unwrap(), expected);
    }
}
