//! Changes and proofs, to and from the wire.

use shardroot_types::Op;
use shardroot_types::Proof;
use shardroot_types::{Change, Cursor};

use crate::{Malformed, parse_all, parse_head, parse_root, pb, root_bytes};

/// The cursor in `text`.
pub fn parse_cursor(text: &str) -> Result<Cursor, Malformed> {
    text.parse().map_err(|_| Malformed("a cursor is a seq such as \"0\", or one that a feed gave"))
}

impl From<Change> for pb::Change {
    fn from(Change { seq, wall_micros, ops }: Change) -> Self {
        let mut change = Self { seq, time_micros: wall_micros, ..Self::default() };
        change.ops.reserve(ops.len());
        for (position, op) in (0..).zip(ops) {
            match op {
                Op::SetRetention { .. } | Op::Backdate { .. } => {
                    change.other_ops.push(pb::PlacedOp { position, op: Some(op.into()) })
                }
                _ => change.ops.push(op.into()),
            }
        }
        change
    }
}

impl TryFrom<pb::Change> for Change {
    type Error = Malformed;

    fn try_from(change: pb::Change) -> Result<Self, Malformed> {
        let pb::Change { seq, time_micros, mut ops, other_ops } = change;
        for pb::PlacedOp { position, op } in other_ops {
            let op = op.filter(|_| position as usize <= ops.len());
            ops.insert(position as usize, op.ok_or(Malformed("a change has a misplaced op"))?);
        }
        Ok(Self { seq, wall_micros: time_micros, ops: parse_all(ops)? })
    }
}

impl From<Proof> for pb::Proof {
    fn from(Proof { head, shards, shard, shard_root, path }: Proof) -> Self {
        let path = path.into_iter().map(root_bytes).collect();
        Self { head: Some(head.into()), shard, shards, shard_root: root_bytes(shard_root), path }
    }
}

impl TryFrom<pb::Proof> for Proof {
    type Error = Malformed;

    fn try_from(proof: pb::Proof) -> Result<Self, Malformed> {
        Ok(Self {
            head: parse_head(proof.head.as_ref())?,
            shards: proof.shards,
            shard: proof.shard,
            shard_root: parse_root(&proof.shard_root)?,
            path: proof.path.iter().map(|root| parse_root(root)).collect::<Result<_, _>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use shardroot_types::Commit;

    use super::*;
    use crate::repeated;

    #[test]
    fn no_client_can_overlook_an_operation_that_changes_keys() {
        let expire = Op::Expire { shard: 1, pattern: "c/*/m/".into(), before_seq: 3 };
        let ops = Commit::new()
            .op(expire.clone())
            .put(1, "a", "")
            .remove_retention("c/")
            .delete(2, "b")
            .ops;
        let sent = pb::Change::from(Change { seq: 5, wall_micros: 0, ops: ops.clone() });
        let known: Vec<pb::Op> =
            repeated(Commit::new().op(expire).put(1, "a", "").delete(2, "b").ops);
        assert_eq!(sent.ops, known);
        assert_eq!(Change::try_from(sent).unwrap().ops, ops);
    }
}
