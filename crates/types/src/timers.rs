//! Timers: deletes that a commit schedules.
//!
//! A *timer* is one of a group's own keys, `COPY/GROUP!xDEADLINE-SEQ-PLACE`. Its value is what follows
//! the group in the key that it deletes. So a group's timers form a *queue*, in order of deadline.
//! An [`index`] finds one by its key, and the queues by their deadlines.
//!
//! Deadlines are microseconds on the *clock* of their copy. That is the partition's, plus the
//! [`Skew`] that the copy came with. Neither ever gains on real time.

pub mod index;

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;

use crate::stored::{OWN, hex};
use crate::{Commit, Fill, Level, Op, ShardId, limits};

/// The hex digits of a time or a `seq` in a timer's key.
pub const DIGITS: usize = 14;
/// Those of the place that the timer had among its commit's operations.
pub const PLACE_DIGITS: usize = 5;
/// What a queue's prefix has after its group.
pub const QUEUE: [u8; 2] = [OWN, b'x'];

/// Up to so many keys that one commit has given one duration are deleted in one commit.
pub const TOGETHER: usize = 256;

const TAIL: usize = 2 * (DIGITS + 1) + PLACE_DIGITS;
const _: () = assert!(crate::commit::PLACED_OPS < 1 << (4 * PLACE_DIGITS));

/// How far a copy's clock is ahead of its partition's. It is stored as a reading of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skew(i64);

impl Skew {
    /// What their keys begin with, in the [deeds' shard](crate::DEEDS_SHARD).
    pub const PREFIX: &str = "s/clock/";

    /// That of a `copy`. One that came with no clock has none.
    pub fn key(copy: u32) -> Bytes {
        format!("{}{copy:x}", Self::PREFIX).into()
    }

    /// The one that is stored as `value`.
    pub fn parse(value: &[u8]) -> Option<Self> {
        let (copy, partition) = value.split_at_checked(DIGITS)?;
        Some(Self(hex(copy)?.checked_signed_diff(hex(partition)?)?))
    }

    /// The time on the copy's clock when the partition's has `time`.
    pub fn to_copy(self, time: u64) -> u64 {
        time.saturating_add_signed(self.0)
    }

    /// The other way.
    pub fn to_partition(self, time: u64) -> u64 {
        time.saturating_sub_signed(self.0)
    }
}

/// A time or a `seq` as timers have it.
pub fn spell(number: u64) -> [u8; DIGITS] {
    let number = number.min((1 << (4 * DIGITS)) - 1);
    std::array::from_fn(|at| b"0123456789abcdef"[(number >> (4 * (DIGITS - 1 - at))) as usize % 16])
}

/// The prefix of the queue that `key` is in, and its deadline, if it is a timer's.
pub fn split(key: &[u8]) -> Option<(&[u8], u64)> {
    let (queue, tail) = key.split_last_chunk::<TAIL>()?;
    // A caller's key has more of them.
    let is_own = || key.iter().filter(|byte| **byte == b'/').count() == 1;
    (queue.ends_with(&QUEUE) && is_own()).then(|| Some((queue, hex(&tail[..DIGITS])?)))?
}

/// Checks how long a timer is to run.
pub fn check(after: Duration) -> Result<(), String> {
    if !limits::TIMER.contains(&after) {
        return Err(format!("a timer runs for one second to ten years, and not for {after:?}"));
    }
    Ok(())
}

/// A timer on an appended key, and the operation that writes that key.
pub struct Numbered {
    /// The timer's place among its commit's operations.
    pub timer: usize,
    /// The operation's place, and that of the append whose number it has. There may be none.
    pub writer: Option<(usize, u32)>,
    /// Another operation could be meant, which writes another key.
    pub is_unclear: bool,
}

/// Those among `ops`. Such a timer names only a prefix. It is for the operation just before it, or else
/// for the last that puts a number after that prefix.
pub fn numbered(ops: &[Op]) -> Vec<Numbered> {
    let writer = |at: usize| {
        let (prefix, append) = ops[at].numbered_by(at as u32)?;
        Some(((ops[at].shard(), prefix), (at, append)))
    };
    let all = || {
        let mut all = HashMap::new();
        for (prefix, found) in (0..ops.len()).filter_map(writer) {
            let (last, is_unclear) = all.entry(prefix).or_insert((found, false));
            *is_unclear |= std::mem::replace(last, found).1 != found.1;
        }
        all
    };
    let (mut numbered, mut by_prefix) = (Vec::new(), None);
    for (timer, op) in ops.iter().enumerate() {
        let Op::DeleteAfter { shard, key, is_appended: true, .. } = op else { continue };
        let found = match timer.checked_sub(1).and_then(writer) {
            Some((prefix, found)) if prefix == (*shard, key) => Some((found, false)),
            _ => by_prefix.get_or_insert_with(all).get(&(*shard, key)).copied(),
        };
        let (writer, is_unclear) = (found.map(|it| it.0), found.is_some_and(|it| it.1));
        numbered.push(Numbered { timer, writer, is_unclear });
    }
    numbered
}

/// Adds `timers` to `ops`. Each comes with the place of the operation that it is for, in order.
///
/// They go last, so that the others keep their places, unless one would then be taken for another's,
/// or for that of a key which was deleted and put again.
pub fn attach(mut ops: Vec<Op>, timers: Vec<(usize, Op)>) -> Vec<Op> {
    let (count, owners) = (ops.len(), Vec::from_iter(timers.iter().map(|it| it.0)));
    ops.extend(timers.into_iter().map(|it| it.1));
    let is_right = |it: &Numbered| {
        let owner = it.timer.checked_sub(count).map(|nth| owners[nth]);
        let append = owner.and_then(|at| ops[at].numbered_by(at as u32)).map(|it| it.1);
        owner.is_none() || (!it.is_unclear && it.writer.map(|it| it.1) == append)
    };
    let outlives_its_key = || {
        let key = |op| match op {
            &Op::Put { shard, ref key, .. }
            | &Op::PutWith { shard, ref key, .. }
            | &Op::Add { shard, ref key, .. } => Some((shard, key)),
            _ => None,
        };
        let deletes =
            |op: &Op| matches!(op, Op::Delete { .. } | Op::DeleteRange { .. } | Op::Expire { .. });
        let last = || {
            HashMap::<_, _>::from_iter(
                ops.iter().zip(0..).filter_map(|it| Some((key(it.0)?, it.1))),
            )
        };
        ops.iter().any(deletes).then(last).is_some_and(|last| {
            owners.iter().any(|&at| key(&ops[at]).is_some_and(|it| last[&it] > at))
        })
    };
    if owners.is_empty() || (numbered(&ops).iter().all(is_right) && !outlives_its_key()) {
        return ops;
    }
    let mut timers = owners.iter().zip(ops.split_off(count)).peekable();
    let mut all = Vec::with_capacity(count + owners.len());
    for (at, mut op) in ops.into_iter().enumerate() {
        if let Op::PutWith { blanks, .. } = &mut op {
            for blank in blanks {
                if let Fill::Number(append) = &mut blank.fill {
                    *append += owners.partition_point(|it| *it < *append as usize) as u32;
                }
            }
        }
        all.push(op);
        all.extend(timers.next_if(|it| *it.0 == at).map(|it| it.1));
    }
    all
}

impl Commit {
    /// Refuses a timer that could be for either of two keys. A letter that is already posted is not
    /// checked again.
    pub fn check_timers(&self) -> Result<(), String> {
        let lists = self.letters.iter().map(|it| &it.ops).chain([&self.ops]);
        lists.flat_map(|ops| numbered(ops)).find(|it| it.is_unclear).map_or(Ok(()), |it| {
            Err(format!(
                "operation {} is a timer for an appended key, and several have that prefix: \
                 send it just after the one that it is for",
                it.timer
            ))
        })
    }

    /// Adds an [`Op::DeleteAfter`] of `key`.
    pub fn delete_after(self, lane: ShardId, key: impl Into<Bytes>, after: Duration) -> Self {
        self.op(Op::DeleteAfter { shard: lane, key: key.into(), is_appended: false, after })
    }

    /// Adds the timer that deletes what the last operation writes.
    ///
    /// # Panics
    ///
    /// Unless that is a put or an append.
    pub fn expire_after(self, after: Duration) -> Self {
        let timer = self.ops.last().and_then(|op| op.expiry(after));
        self.op(timer.expect("`expire_after` follows a put or an append"))
    }

    /// The level that its cluster must have reached. Nothing that a commit can say is new in this release.
    pub fn level(&self) -> Level {
        Level::LOWEST
    }
}

impl Op {
    /// The timer that deletes what this writes, if it is a put or an append. A key with a blank can
    /// have one only if it [ends in that](Self::numbered_by).
    pub fn expiry(&self, after: Duration) -> Option<Self> {
        let (Op::Put { shard, key, .. }
        | Op::PutWith { shard, key, .. }
        | Op::Append { shard, prefix: key, .. }) = self
        else {
            return None;
        };
        let is_appended = self.numbered_by(0).is_some();
        if !is_appended && self.lengths()[0] != key.len() {
            return None;
        }
        Some(Op::DeleteAfter { shard: *shard, key: key.clone(), is_appended, after })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1700.
    #[test]
    fn a_timer_is_for_its_own_key_among_several_with_one_prefix() {
        let copy = ["inbox/".into(), crate::Piece::NumberOf(1)];
        let commit = Commit::new().put(1, "k", "").append(1, "m/", "").put_joined(2, &copy, &[]);
        let ops = commit.append(2, "inbox/", "").append(3, "inbox/", "").ops;
        for (owners, keeps_places) in [(&[0, 1, 4][..], true), (&[0, 1, 2], false), (&[3], false)] {
            let timer = |&at: &usize| (at, ops[at].expiry(Duration::from_secs(1)).unwrap());
            let all = attach(ops.clone(), owners.iter().map(timer).collect());
            assert_eq!(all.starts_with(&ops) && owners != [3], keeps_places);
            let name = |ops: &[Op], at: usize| {
                let (prefix, append) = ops[at].numbered_by(at as u32)?;
                Some((ops[at].shard(), prefix.clone(), ops[append as usize].clone()))
            };
            let found = numbered(&all).into_iter().map(|it| name(&all, it.writer?.0));
            assert!(found.flatten().eq(owners.iter().filter_map(|&at| name(&ops, at))));
            assert!(Commit { ops: all, ..Commit::new() }.check_timers().is_ok());
        }
        let last = ops[2].expiry(Duration::from_secs(1)).unwrap();
        assert!(Commit { ops, ..Commit::new() }.op(last).check_timers().is_err());
    }

    #[test]
    fn no_key_of_a_caller_passes_for_a_timer() {
        let tail = "!x000000000000ff-00000000000007-00001";
        let own = format!("1/0123456789abacme{tail}");
        assert_eq!(split(own.as_bytes()), Some((&b"1/0123456789abacme!x"[..], 255)));
        assert_eq!(split(format!("1/0123456789abacme/0/{tail}").as_bytes()), None);
    }
}
