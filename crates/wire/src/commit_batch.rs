//! A message of commits, as a node takes it.
//!
//! It stays encoded while it waits for room. Its commits are then decoded one at a time, each over the
//! last, since allocating for each would cost a busy node more than decoding it.

mod usual;

use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use shardroot_types::{Bytes, Commit};
use tonic::Status;

use crate::codec::{malformed, parts_within_limit};
use crate::{Malformed, pb};

/// The field number of `CommitBatch.commits`.
pub(crate) const COMMITS: u32 = 2;

/// A [`pb::CommitBatch`] whose commits are still encoded.
pub struct ReceivedBatch {
    /// Everything else.
    pub head: pb::CommitBatch,
    /// How many commits, conditions and operations it has in all.
    pub parts: usize,
    commits: Vec<Bytes>,
    scratch: pb::Commit,
}

/// Whose a commit is.
pub struct Sender {
    /// Its group's name, or empty.
    pub group: Bytes,
    /// The client's name in its identity, and whether that lacks `born`, as a caller's own does.
    pub identity: Option<(Bytes, bool)>,
    /// Its encoded size.
    pub bytes: usize,
}

/// The fields of a [`pb::Commit`] that a [`Sender`] needs.
#[derive(Message)]
struct Names {
    #[prost(message, optional, tag = 1)]
    id: Option<pb::Identity>,
    #[prost(message, optional, tag = 15)]
    group: Option<GroupName>,
}

#[derive(Message)]
struct GroupName {
    #[prost(bytes = "bytes", tag = 1)]
    name: Bytes,
}

/// The fields of a [`pb::Commit`] that show an idempotency key.
#[derive(Message)]
struct Conditions {
    #[prost(message, repeated, tag = 2)]
    conditions: Vec<Once>,
}

#[derive(Message)]
struct Once {
    #[prost(bytes = "bytes", optional, tag = 7)]
    once: Option<Bytes>,
}

impl ReceivedBatch {
    /// Reads all of `message` but what is inside its commits.
    pub fn split(message: Bytes) -> Result<Self, Status> {
        let parts = parts_within_limit(&message)?;
        let (mut head, mut commits) = (pb::CommitBatch::default(), Vec::with_capacity(parts / 2));
        let mut rest = &message[..];
        while !rest.is_empty() {
            let (field, kind) = decode_key(&mut rest).map_err(malformed)?;
            if (field, kind) == (COMMITS, WireType::LengthDelimited) {
                let mut commit = rest;
                skip_field(kind, field, &mut rest, DecodeContext::default()).map_err(malformed)?;
                let len = decode_varint(&mut commit).map_err(malformed)?;
                commits.push(message.slice_ref(&commit[..len as usize]));
            } else {
                head.merge_field(field, kind, &mut rest, <_>::default()).map_err(malformed)?;
            }
        }
        Ok(Self { head, parts, commits, scratch: pb::Commit::default() })
    }

    /// How many commits it has.
    pub fn count(&self) -> usize {
        self.commits.len()
    }

    /// Whose each commit is. One that does not decode is nobody's.
    pub fn senders(&self) -> impl Iterator<Item = Sender> + Send {
        self.commits.iter().map(|commit| {
            let Names { id, group } = Names::decode(commit.clone()).unwrap_or_default();
            let identity = id.map(|id| (id.client, id.born.is_none()));
            Sender { group: group.unwrap_or_default().name, identity, bytes: commit.len() }
        })
    }

    /// Whether any has an idempotency key. One that does not decode has none, and never runs.
    pub fn has_key(&self) -> bool {
        let mut all = self.commits.iter().flat_map(|commit| Conditions::decode(commit.clone()));
        all.any(|it| it.conditions.iter().any(|condition| condition.once.is_some()))
    }

    /// Puts the commit at `index` in place of `commit`, as an attempt under `fence`. Call it once.
    pub fn take(&mut self, index: usize, fence: u64, commit: &mut Commit) -> Result<(), Malformed> {
        let encoded = std::mem::take(&mut self.commits[index]);
        if usual::decode(&encoded, fence, commit).is_some() {
            return Ok(());
        }
        self.scratch.clear();
        let decoded = self.scratch.merge(encoded);
        decoded.map_err(|_| Malformed("a commit does not decode"))?;
        self.scratch.move_into(commit, Some(fence))
    }
}

#[cfg(test)]
mod tests {
    use shardroot_types::{Expect, Identity};

    use super::*;

    #[test]
    fn no_commit_inherits_from_the_one_before() {
        let id = Some(Identity { fence: Some(9), ..Identity::new("api", 7) });
        let full = Commit { id, skip_unchanged: true, ..Commit::new() };
        let full = full.when(1, "k", Expect::Absent).put(1, "k", "v").add(2, "n", 1);
        let mut half = pb::Commit::from(full.clone());
        half.ops.insert(1, pb::Op::default());
        let sent = [Some(full), Some(Commit::new()), None, Some(Commit::new().delete(3, "k"))];

        let header = Some(pb::Header { seen_seq: 4, ..Default::default() });
        let head = pb::CommitBatch { header, commits: Vec::new(), fence: Some(9), waits: true };
        let commits = sent.iter().map(|it| it.clone().map_or(half.clone(), Into::into)).collect();
        let message = pb::CommitBatch { commits, ..head.clone() }.encode_to_vec();
        let mut batch = ReceivedBatch::split(message.into()).unwrap();
        assert_eq!((&batch.head, batch.count(), batch.parts), (&head, 4, 12));
        let mut commit = Commit::new();
        let take = |index| batch.take(index, 9, &mut commit).ok().map(|()| commit.clone());
        assert_eq!([0, 1, 2, 3].map(take), sent);
    }
}
