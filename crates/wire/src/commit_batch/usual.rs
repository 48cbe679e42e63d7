//! Decodes the usual commit straight into its place, with no message between.
//!
//! A leader decodes every commit. This gives up where [`Fields`] does, and prost then judges it.

use prost::Message;
use shardroot_types::{Bytes, Commit, Op};

use crate::fields::Fields;
use crate::pb;

/// Puts what is `encoded` in place of `commit`, as an attempt under `fence`. After `None`, that holds
/// anything.
pub(super) fn decode(encoded: &Bytes, fence: u64, commit: &mut Commit) -> Option<()> {
    let Commit { id, conditions, ops, skip_unchanged, group, letters } = commit;
    let mut fields = Fields::of(encoded);
    *id = match fields.nested(1)? {
        Some(fields) => Some(identity(fields)?.into()),
        None => None,
    };
    id.iter_mut().for_each(|id| id.fence = Some(fence));
    conditions.clear();
    while let Some(condition) = fields.nested(2)? {
        conditions.push(pb::Condition::decode(condition.share()).ok()?.try_into().ok()?);
    }
    ops.clear();
    while let Some(fields) = fields.nested(3)? {
        ops.push(op(fields)?);
    }
    *skip_unchanged = fields.number(4)?.is_some_and(|it| it != 0);
    letters.clear();
    *group = fields.group()?.map(|group| Box::new(group.into()));
    fields.end(())
}

fn identity(mut fields: Fields<'_>) -> Option<pb::Identity> {
    let id = pb::Identity {
        client: fields.bytes(1)?,
        number: fields.number(2)?.unwrap_or(0),
        settled_below: fields.number(3)?.unwrap_or(0),
        since: fields.number(4)?,
        born: fields.fixed(5)?,
        group_born: fields.fixed(6)?,
        revived: fields.number(7)?.unwrap_or(0),
        // Only a commit with letters has it.
        is_resent: None,
    };
    fields.end(id)
}

fn op(mut outer: Fields<'_>) -> Option<Op> {
    const PUT: u8 = 1;
    const DELETE: u8 = 2;
    const ADD: u8 = 4;
    const APPEND: u8 = 5;
    let kind = outer.next_number()?;
    if !matches!(kind, PUT | DELETE | ADD | APPEND) {
        return pb::Op::decode(outer.share()).ok()?.of_a_caller().ok();
    }
    let mut fields = outer.nested(kind)??;
    let (shard, key) = (fields.shard()?, fields.bytes(2)?);
    let op = match kind {
        PUT => Op::Put { shard, key, value: fields.bytes(3)? },
        DELETE => Op::Delete { shard, key },
        APPEND => Op::Append { shard, prefix: key, value: fields.bytes(3)? },
        _ => {
            let zigzag = fields.number(3)?.unwrap_or(0);
            Op::Add { shard, key, by: (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed() }
        }
    };
    outer.end(fields.end(op)?)
}

#[cfg(test)]
mod tests {
    use shardroot_types::{Expect, Group, Identity};

    use super::*;
    use crate::encoded::Encoded;
    use crate::fields::tests::damage;

    fn draw(rng: &mut fastrand::Rng) -> Commit {
        let number = |rng: &mut fastrand::Rng| rng.u64(..) >> rng.u32(2..64);
        let bytes = |rng: &mut fastrand::Rng| vec![rng.u8(..); [0, 1, 9, 200][rng.usize(..4)]];
        let mut commit = Commit { skip_unchanged: rng.bool(), ..Commit::new() };
        for _ in 0..rng.usize(..5) {
            let (shard, key, value) = (rng.u32(..300), bytes(rng), bytes(rng));
            commit = match rng.u8(..6) {
                0 => commit.put(shard, key, value),
                1 => commit.delete(shard, key),
                2 => commit.add(shard, key, number(rng) as i64 * rng.i64(-1..=1)),
                3 => commit.append(shard, key, value),
                4 => commit.when(shard, key, Expect::Value(value.into())),
                _ => commit.op(Op::DeleteRange {
                    shard,
                    start: key.into(),
                    end: None,
                    before_seq: None,
                }),
            };
        }
        commit.id = rng.bool().then(|| Identity {
            settled_below: number(rng),
            since: rng.bool().then(|| number(rng)),
            born: rng.bool().then(|| rng.u64(..)),
            is_born_in_group: rng.bool(),
            revived: number(rng),
            ..Identity::new(bytes(rng), number(rng))
        });
        let lanes = (0..rng.usize(..3)).map(|_| bytes(rng).into()).collect();
        let group = Group { lanes, tenure: number(rng), ..Group::new(bytes(rng)) };
        if rng.bool() { commit.in_group(group) } else { commit }
    }

    #[test]
    fn it_takes_what_clients_send_and_never_differs_from_prost() {
        let (mut rng, mut commit, mut taken) = (fastrand::Rng::with_seed(1), Commit::new(), 0);
        let mut agrees = |encoded: &[u8]| {
            let encoded = Bytes::copy_from_slice(encoded);
            decode(&encoded, 9, &mut commit).inspect(|()| {
                let usual = pb::Commit::decode(encoded).unwrap().attempt(Some(9)).unwrap();
                assert_eq!(commit, usual);
            })
        };
        for _ in 0..3000 {
            // As the client sends it: a tenure follows as a second group.
            let (sent, mut encoded) = (Encoded::new(&pb::Commit::from(draw(&mut rng))), Vec::new());
            sent.under(rng.u64(..3) * 300).put(&mut encoded);
            assert!(agrees(&encoded).is_some());
            taken += damage(&encoded, &mut rng).filter(|it| agrees(it).is_some()).count();
        }
        assert!(taken > 1000, "{taken}");
        let put_at = pb::Commit::from(Commit::new().put_at(1, "k", "v", 7));
        assert!(agrees(&put_at.encode_to_vec()).is_none());
    }
}
