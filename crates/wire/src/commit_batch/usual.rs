//! Decodes the usual commit straight into its place, with no message between.
//!
//! A leader decodes every commit on one thread. This knows only fields in the order that encoders write
//! them, each once, and gives up on anything else. So prost still judges all that is odd or malformed.

use prost::Message;
use shardroot_types::{Bytes, Commit, Group, Op};

use crate::pb;

/// The fields that are left of a message, which lies within `whole`.
struct Fields<'a> {
    whole: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    /// Takes the key of the next field, if that is the one. No number here is above 15.
    fn is_next(&mut self, number: u8, wire_type: u8) -> bool {
        let is_next = self.rest.first() == Some(&(number << 3 | wire_type));
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..63).step_by(7) {
            let byte = *self.rest.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    // Each of these gives `None` if the field is malformed, and `Some(None)` if it is not next.

    fn number(&mut self, number: u8) -> Option<Option<u64>> {
        if self.is_next(number, 0) { self.varint().map(Some) } else { Some(None) }
    }

    fn fixed(&mut self, number: u8) -> Option<Option<u64>> {
        let take = |rest: &mut &[u8]| rest.split_off(..8)?.try_into().ok().map(u64::from_le_bytes);
        if self.is_next(number, 1) { take(&mut self.rest).map(Some) } else { Some(None) }
    }

    fn nested(&mut self, number: u8) -> Option<Option<Self>> {
        if !self.is_next(number, 2) {
            return Some(None);
        }
        let len = self.varint()?.try_into().ok()?;
        Some(Some(Self { whole: self.whole, rest: self.rest.split_off(..len)? }))
    }

    fn bytes(&mut self, number: u8) -> Option<Bytes> {
        Some(self.nested(number)?.map(|it| it.share()).unwrap_or_default())
    }

    fn share(&self) -> Bytes {
        self.whole.slice_ref(self.rest)
    }

    fn end<T>(self, decoded: T) -> Option<T> {
        self.rest.is_empty().then_some(decoded)
    }
}

/// Puts what is `encoded` in place of `commit`, as an attempt under `fence`. After `None`, that holds
/// anything.
pub(super) fn decode(encoded: &Bytes, fence: u64, commit: &mut Commit) -> Option<()> {
    let Commit { id, conditions, ops, skip_unchanged, group, letters } = commit;
    let mut fields = Fields { whole: encoded, rest: encoded };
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
    *group = match fields.nested(15)? {
        Some(fields) => Some(Box::new(group_of(fields)?)),
        None => None,
    };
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
    };
    fields.end(id)
}

fn group_of(mut fields: Fields<'_>) -> Option<Group> {
    let (name, mut lanes) = (fields.bytes(1)?, Vec::new());
    while let Some(lane) = fields.nested(2)? {
        lanes.push(lane.share());
    }
    let tenure = fields.number(3)?.unwrap_or(0);
    fields.end(Group { name, lanes, tenure })
}

fn op(mut outer: Fields<'_>) -> Option<Op> {
    const PUT: u8 = 1;
    const DELETE: u8 = 2;
    const ADD: u8 = 4;
    const APPEND: u8 = 5;
    let kind = outer.rest.first()? >> 3;
    if !matches!(kind, PUT | DELETE | ADD | APPEND) {
        return pb::Op::decode(outer.share()).ok()?.of_a_caller().ok();
    }
    let mut fields = outer.nested(kind)??;
    let (shard, key) = (fields.number(1)?.unwrap_or(0).try_into().ok()?, fields.bytes(2)?);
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
    use shardroot_types::{Expect, Identity};

    use super::*;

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
            let encoded = pb::Commit::from(draw(&mut rng)).encode_to_vec();
            assert!(agrees(&encoded).is_some());
            for _ in 0..encoded.len().min(20) {
                let (mut changed, at) = (encoded.clone(), rng.usize(..encoded.len()));
                match rng.u8(..4) {
                    0 => changed[at] ^= 1 << rng.u8(..8),
                    1 => changed[at] = rng.u8(..),
                    2 => changed.truncate(at),
                    _ => changed.extend(&encoded[at..]),
                }
                taken += usize::from(agrees(&changed).is_some());
            }
        }
        assert!(taken > 1000, "{taken}");
        let put_at = pb::Commit::from(Commit::new().put_at(1, "k", "v", 7));
        assert!(agrees(&put_at.encode_to_vec()).is_none());
    }
}
