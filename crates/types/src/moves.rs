//! Commits that move keys between stores with their versions, and that hold only where the keys are.

use bytes::Bytes;

use crate::{Change, Commit, Expect, Op, Seq, ShardId};

/// The shard of the keys that say which ranges a store serves. Such a key is a *deed*, and its
/// version is the *tenure*.
pub const DEEDS_SHARD: ShardId = 0;

impl Commit {
    /// Adds an [`Expect::Tenure`].
    pub fn under(self, deed: impl Into<Bytes>, tenure: Seq) -> Self {
        self.when(DEEDS_SHARD, deed, Expect::Tenure(tenure))
    }

    /// Adds an [`Op::PutAt`].
    pub fn put_at(
        self,
        shard: ShardId,
        key: impl Into<Bytes>,
        value: impl Into<Bytes>,
        version: Seq,
    ) -> Self {
        self.op(Op::PutAt { shard, key: key.into(), value: value.into(), version })
    }

    /// Adds what has the same effect here as `change` had in another store, versions included. Its
    /// keys and shards must already be this store's. Replay changes in their order, and copy a key
    /// only as it was after the last change replayed.
    pub fn replay(mut self, change: &Change) -> Self {
        let (seq, first) = (change.seq, self.ops.len());
        // The ranges in which a later operation of the change deletes its own puts.
        let mut undone = Vec::new();
        for op in change.ops.iter().rev().cloned() {
            let is_undone = |at: ShardId, key: &Bytes| {
                undone.iter().any(|(shard, start, end): &(ShardId, Bytes, Option<Bytes>)| {
                    *shard == at && start <= key && end.as_ref().is_none_or(|end| key < end)
                })
            };
            self.ops.push(match op {
                Op::Put { shard, key, .. } if is_undone(shard, &key) => continue,
                Op::Put { shard, key, value } => Op::PutAt { shard, key, value, version: seq },
                // No delete may reach the versions that later operations will bring.
                Op::DeleteRange { shard, start, end, before_seq } => {
                    let before = before_seq.unwrap_or(Seq::MAX);
                    undone.extend((before > seq).then(|| (shard, start.clone(), end.clone())));
                    Op::DeleteRange { shard, start, end, before_seq: Some(before.min(seq)) }
                }
                Op::Expire { shard, pattern, before_seq } => {
                    Op::Expire { shard, pattern, before_seq: before_seq.min(seq) }
                }
                same => same,
            });
        }
        self.ops[first..].reverse();
        self
    }
}
