//! Where a binding's caller says that a key is: in a shard by number, or in a group's lane by name.

use super::Fault;
use crate::{Bytes, Group, Letter, Op, ShardId};

/// A shard, or a lane.
#[expect(missing_docs, reason = "the names say it")]
pub enum Place {
    Shard(ShardId),
    Lane(Bytes),
}

/// Numbers the places of one request.
pub struct Places {
    group: Option<Group>,
    is_mixed: bool,
}

impl Places {
    /// For a request of the group with this name, or of a plain partition.
    pub fn new(group: Option<Bytes>) -> Self {
        Self { group: group.map(Group::new), is_mixed: false }
    }

    /// What stands for `place` in the request. One of the wrong kind makes that invalid.
    pub fn number(&mut self, place: Place) -> ShardId {
        match (place, &mut self.group) {
            (Place::Shard(shard), None) => shard,
            (Place::Lane(name), Some(group)) => group.lane(name),
            _ => {
                self.is_mixed = true;
                0
            }
        }
    }

    /// A letter of this request to the group `name`, whose operations `ops` numbers.
    pub fn letter<E>(
        &mut self,
        name: Bytes,
        ops: impl FnOnce(&mut Self) -> Result<Vec<Op>, E>,
    ) -> Result<Letter, E> {
        let mut theirs = Self::new(Some(name));
        let ops = ops(&mut theirs)?;
        self.is_mixed |= theirs.is_mixed;
        Ok(Letter { to: theirs.group.expect("it was given one"), ops })
    }

    pub(super) fn finish(self) -> Result<Option<Group>, Fault> {
        let why = match self.group {
            _ if !self.is_mixed => return Ok(self.group),
            Some(_) => {
                "a group has lanes, which have names: give one in place of the shard's number"
            }
            None => "a shard is a number: to name a lane, use the client that group(name) gives",
        };
        Err(Fault::Invalid(why.into()))
    }
}
