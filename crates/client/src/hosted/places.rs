//! Where a binding's caller says that a key is: in a shard by number, or in a group's lane by name.

use std::time::Duration;

use super::Fault;
use crate::{Bytes, Group, Letter, Op, Piece, Place, ShardId};

/// Numbers the places of one request.
pub struct Places {
    group: Option<Group>,
    is_mixed: bool,
    flaw: Option<String>,
}

impl Places {
    /// For a request of the group with this name, or of a plain partition.
    pub fn new(group: Option<Bytes>) -> Self {
        Self { group: group.map(Group::new), is_mixed: false, flaw: None }
    }

    /// What stands for `place` in the request. One of the wrong kind makes that invalid.
    pub fn number(&mut self, place: Place) -> ShardId {
        match (place, &mut self.group) {
            (Place::Shard(shard), None) => shard,
            (Place::Lane(name), Some(group)) => group.number_of(name),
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
        self.flaw = self.flaw.take().or(theirs.flaw);
        Ok(Letter { to: theirs.group.expect("it was given one"), ops })
    }

    /// An [`Op::joined`]. One that cannot be made makes the request invalid.
    pub fn joined(&mut self, shard: ShardId, pieces: [&[Piece]; 2], earlier: &[Op]) -> Op {
        self.unless_flawed(Op::joined(shard, pieces, earlier))
    }

    /// The same for the [timer](Op::expiry) of the last of the `earlier` operations.
    pub fn expiry(&mut self, after: Duration, earlier: &[Op]) -> Op {
        let why = || "a key with an appended one in it can expire only if it ends in that".into();
        self.unless_flawed(earlier.last().and_then(|op| op.expiry(after)).ok_or_else(why))
    }

    fn unless_flawed(&mut self, op: Result<Op, String>) -> Op {
        op.unwrap_or_else(|why| {
            self.flaw.get_or_insert(why);
            Op::Delete { shard: 0, key: Bytes::new() }
        })
    }

    pub(super) fn finish(self) -> Result<Option<Group>, Fault> {
        self.flaw.map_or(Ok(()), |why| Err(Fault::Invalid(why)))?;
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
