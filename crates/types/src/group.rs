//! Requests that name a group and its lanes, and leave partitions and shards to the cluster.

use bytes::Bytes;

use crate::{Commit, Identity, Info, Op, Seq, ShardId, limits};

/// What the id of a pooled store begins with. So every replica, backup and observer knows its kind
/// without a read, and no commit can change it.
const POOLED: u128 = 0x6772_6f75_7073;
const POOLED_SHIFT: u32 = 80;

impl Identity {
    /// The [`revived`](Self::revived) of one that a lone node of 0.5.0 may have run. No range has it,
    /// since that node can go back with no revival.
    pub const OF_LONE_NODE: Seq = Seq::MAX;
}

/// A tenant, and the lanes of it that one request uses. Where such a request would name a shard, it
/// has the number that [`lane`](Self::lane) gave, or 0 for the lane with no name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    /// 1 to 64 bytes.
    pub name: Bytes,
    /// The names of lanes 1, 2 and so on.
    pub lanes: Vec<Bytes>,
    /// The request is refused as moved under any other. 0 allows any. The client sets it.
    pub tenure: Seq,
}

/// Operations for another group, which apply there once, soon after the commit that sends them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter {
    /// The receiver.
    pub to: Group,
    /// They apply all or not at all. Their shards are the numbers of the receiver's lanes.
    pub ops: Vec<Op>,
}

impl Group {
    /// The group called `name`.
    pub fn new(name: impl Into<Bytes>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    /// The number that stands for the lane `name` in this group's request. The group then lists it,
    /// so its feeds and dumps have that lane.
    pub fn lane(&mut self, name: impl Into<Bytes>) -> ShardId {
        let name = name.into();
        if name.is_empty() && !self.lanes.contains(&name) {
            self.lanes.push(Bytes::new());
        }
        self.number_of(name)
    }

    /// As [`lane`](Self::lane), for a commit or a read only: those need not list the lane with no name.
    #[doc(hidden)]
    pub fn number_of(&mut self, name: impl Into<Bytes>) -> ShardId {
        /// A lane may have two numbers, so a long list need not be searched.
        const SEARCHED: usize = 16;
        let name = name.into();
        if name.is_empty() {
            return 0;
        }
        let back = self.lanes.iter().rev().take(SEARCHED).position(|known| *known == name);
        self.lanes.extend(back.is_none().then_some(name));
        (self.lanes.len() - back.unwrap_or(0)) as ShardId
    }

    /// The name of the lane that `number` stands for, if it stands for one.
    pub fn lane_name(&self, number: ShardId) -> Option<&Bytes> {
        static NAMELESS: Bytes = Bytes::new();
        number.checked_sub(1).map_or(Some(&NAMELESS), |at| self.lanes.get(at as usize))
    }

    /// Checks the names against the [`limits`].
    pub fn check(&self) -> Result<(), String> {
        let (length, most) = (self.name.len(), limits::GROUP_BYTES);
        if !(1..=most).contains(&length) {
            return Err(format!("a group's name has 1 to {most} bytes, not {length}"));
        }
        match self.lanes.iter().map(Bytes::len).find(|&length| length > limits::LANE_BYTES) {
            Some(length) => Err(format!(
                "lane name too large: {length} bytes, and the limit is {}",
                limits::LANE_BYTES
            )),
            None => Ok(()),
        }
    }
}

/// In place of a lane's number: the operation applies to every lane. A feed may show any such
/// deletion, but a caller can send only that of [`Commit::erasing`].
pub const ALL_LANES: ShardId = ShardId::MAX;

impl Commit {
    /// Deletes every key of `group`. Its retention rules stay. It may have conditions and an identity,
    /// but no other operation.
    pub fn erasing(group: Group) -> Self {
        let (shard, start) = (ALL_LANES, Bytes::new());
        Self::new()
            .op(Op::DeleteRange { shard, start, end: None, before_seq: None })
            .in_group(group)
    }

    /// Whether it has the operation of [`erasing`](Self::erasing).
    pub fn is_erasure(&self) -> bool {
        let [Op::DeleteRange { shard: ALL_LANES, start, end: None, before_seq: None }] =
            &self.ops[..]
        else {
            return false;
        };
        start.is_empty() && self.letters.is_empty()
    }

    /// Adds a [`Letter`]. Only a group's commit may have any, and only one for each receiver.
    pub fn send(mut self, to: Group, ops: Vec<Op>) -> Self {
        self.letters.push(Letter { to, ops });
        self
    }

    /// How many conditions, operations and letters it has, with those letters' operations.
    pub fn parts(&self) -> usize {
        let letters = self.letters.iter().map(|letter| 1 + letter.ops.len());
        self.conditions.len() + self.ops.len() + letters.sum::<usize>()
    }

    /// Makes it a commit of `group`, whose shards are the numbers of lanes.
    pub fn in_group(self, group: Group) -> Self {
        Self { group: Some(group.into()), ..self }
    }
}

impl Info {
    /// Whether the store holds groups. Callers cannot then use its shards by number.
    pub fn is_pooled(&self) -> bool {
        self.id >> POOLED_SHIFT == POOLED
    }

    /// The same for a new store that is to hold groups.
    pub fn pooled(self) -> Self {
        Self { id: POOLED << POOLED_SHIFT | self.id & ((1 << POOLED_SHIFT) - 1), ..self }
    }
}
