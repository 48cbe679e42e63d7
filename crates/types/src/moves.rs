//! Commits that move keys between stores with their versions, and that hold only where the keys are.

use bytes::Bytes;
use rangemap::RangeSet;

use crate::{Change, Commit, Expect, Op, Seq, ShardId};

/// The shard of the keys that say which ranges a store serves. Such a key is a *deed*, and its
/// version is the *tenure*.
pub const DEEDS_SHARD: ShardId = 0;

/// The prefix of the keys in that shard which a node keeps in memory: a pool's deeds, and what goes with them.
pub const SURVEYED: &str = "s/";

/// The prefix of the counters in that shard of what each move has logged. History does not count that.
pub const COPIED: &str = "h/";

/// What the names of scoped clients begin with in a store's table, and no other name may.
pub(crate) const SCOPED: &[u8] = b"\0copy ";
/// What an inherited name ends with.
pub(crate) const INHERITED: &[u8] = b"\0retired";

/// Ties an identity to one store's copy of a range, so that its receipts can follow the range. The
/// commit must name that copy's tenure. Its `since` is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    /// The copy's number in its store.
    pub copy: u32,
    /// A hash of the request as its caller wrote it, without shards or prefixes. It tells a retry
    /// from another commit, in any copy.
    pub digest: [u8; 8],
    /// A hash of the group's name.
    pub group: [u8; 8],
}

impl Scope {
    /// In place of a copy: the identity stays in this store, and keeps its `since`.
    pub const STAYS: u32 = 0;

    /// The name under which a store knows `client` of `copy`.
    pub fn name(copy: u32, client: &[u8]) -> Bytes {
        [SCOPED, &copy.to_be_bytes(), client].concat().into()
    }

    /// What [`name`](Self::name) was given. Any other name has no copy.
    pub fn split(name: &[u8]) -> (Option<u32>, &[u8]) {
        let scoped = name.strip_prefix(SCOPED).and_then(<[u8]>::split_first_chunk);
        scoped.map_or((None, name), |(copy, client)| (Some(u32::from_be_bytes(*copy)), client))
    }

    /// The [`group`](Self::group) that a name within a copy is confined to, if any.
    pub fn group_of(name: &[u8]) -> Option<[u8; 8]> {
        name.strip_prefix(SCOPED)?.first_chunk().copied()
    }

    /// The name as its sender gave it.
    pub fn given_name(name: &[u8]) -> &[u8] {
        let name = Self::split(name).1;
        name.strip_prefix(SCOPED).and_then(|it| it.get(8..)).unwrap_or(name)
    }

    /// The name under which a store knows a `client` that stayed in a partition until that was retired.
    pub fn inherited_name(client: &[u8]) -> Bytes {
        [client.strip_suffix(INHERITED).unwrap_or(client), INHERITED].concat().into()
    }
}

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
        let mut undone = RangeSet::new();
        for op in change.ops.iter().rev().cloned() {
            let is_undone = |shard, key: &Bytes| undone.contains(&Point::of(shard, Some(key)));
            self.ops.push(match op {
                Op::Put { shard, key, .. } if is_undone(shard, &key) => continue,
                Op::Put { shard, key, value } => Op::PutAt { shard, key, value, version: seq },
                // No delete may reach the versions that later operations will bring.
                Op::DeleteRange { shard, start, end, before_seq } => {
                    let before = before_seq.unwrap_or(Seq::MAX);
                    let range = Point::of(shard, Some(&start))..Point::of(shard, end.as_ref());
                    undone.extend((before > seq && !range.is_empty()).then_some(range));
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

/// A place in the order of all shards' keys.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Point(u64, Bytes);

impl Point {
    /// With no `key`, it is the end of `shard`.
    fn of(shard: ShardId, key: Option<&Bytes>) -> Self {
        Self(u64::from(shard) + u64::from(key.is_none()), key.cloned().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn puts_kept(ops: Vec<Op>) -> Vec<(ShardId, Bytes)> {
        let replayed = Commit::new().replay(&Change { seq: 5, wall_micros: 0, ops }).ops;
        let put =
            |op| if let Op::PutAt { shard, key, .. } = op { Some((shard, key)) } else { None };
        replayed.into_iter().filter_map(put).collect()
    }

    #[test]
    fn a_replay_leaves_out_just_the_puts_that_a_later_range_delete_takes() {
        let mut random = fastrand::Rng::with_seed(1775);
        for _ in 0..2000 {
            let op = |_| {
                let [key, end] = [(); 2].map(|()| Bytes::from(vec![b'k'; random.usize(..6)]));
                let shard = *random.choice(&[0, 1, ShardId::MAX]).unwrap();
                let (end, before_seq) = (random.bool().then_some(end), random.u64(4..8));
                let before_seq = Some(before_seq).filter(|it| *it < 7);
                match random.bool() {
                    true => Op::Put { shard, key, value: Bytes::new() },
                    false => Op::DeleteRange { shard, start: key, end, before_seq },
                }
            };
            let ops = Vec::from_iter((0..12).map(op));
            let kept = ops.iter().enumerate().filter_map(|(at, op)| {
                let Op::Put { shard: own, key, .. } = op else { return None };
                let takes = |later: &Op| {
                    matches!(later, Op::DeleteRange { shard, start, end, before_seq }
                        if shard == own && start <= key && end.as_ref().is_none_or(|it| key < it)
                            && before_seq.is_none_or(|it| it > 5))
                };
                (!ops[at..].iter().any(takes)).then(|| (*own, key.clone()))
            });
            assert_eq!(Vec::from_iter(kept), puts_kept(ops));
        }
    }

    /// To compare each put with each later delete would take over 10^11 steps.
    #[test]
    fn a_replay_of_many_range_deletes_and_puts_ends() {
        const LANES: usize = 500_000;
        let reset = |lane: usize| {
            let key = |last: u8| Bytes::from([&lane.to_be_bytes()[..], &[last]].concat());
            let clear =
                Op::DeleteRange { shard: 1, start: key(0), end: Some(key(1)), before_seq: None };
            [clear, Op::Put { shard: 1, key: key(2), value: Bytes::new() }]
        };
        assert_eq!(puts_kept((0..LANES).flat_map(reset).collect()).len(), LANES);
    }
}
