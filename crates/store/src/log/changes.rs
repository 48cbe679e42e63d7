//! The commits that a batch was made of.

use shardroot_types::Change;

use crate::format::batch::Batch;
use crate::format::entry::{self, LoggedOp};
use crate::{Bytes, Op, Seq, ShardId};

/// Deals the shards' operations back out to their commits. `None` if they do not come out even.
pub fn changes_of(batch: &Batch) -> Option<Vec<Change>> {
    let mut queues: Vec<_> = (batch.parts.iter())
        .map(|part| {
            entry::entries(batch.entries(part))
                .flat_map(|entry| entry.decoded().map(move |op| (entry.seq, op)))
        })
        .collect();
    let large = batch.data.len().max(1 << 20);
    let mut take = |seq: Seq, shard: ShardId| -> Option<Op> {
        let part = batch.parts.binary_search_by_key(&shard, |part| part.shard).ok()?;
        let (found, op): (Seq, LoggedOp) = queues[part].next()?;
        (found == seq).then(|| match op {
            // A large value is worth keeping its batch for.
            LoggedOp::Put { key, value, version: None } if 8 * value.len() > large => {
                let (key, value) = (Bytes::copy_from_slice(key), batch.data.slice_ref(value));
                Op::Put { shard, key, value }
            }
            op => op.to_op(shard),
        })
    };
    let summary = &batch.summary;
    let change = |(shards, seq): (Vec<ShardId>, Seq)| {
        let ops = shards.into_iter().map(|shard| take(seq, shard)).collect::<Option<_>>()?;
        Some(Change { seq, wall_micros: summary.date(), ops })
    };
    let changes: Vec<Change> =
        summary.op_order().zip(summary.first_seq()..).map(change).collect::<Option<_>>()?;
    let even = changes.len() == summary.commits as usize
        && queues.iter_mut().all(|queue| queue.next().is_none());
    even.then_some(changes)
}
