//! Timers: deletes that a commit schedules.
//!
//! A *timer* is one of a group's own keys, `COPY/GROUP!xDEADLINE-SEQ-PLACE`. Its value is what follows
//! the group in the key that it deletes. So a group's timers form a *queue*, in order of deadline.
//!
//! Deadlines are microseconds on the *clock* of their copy. That is the partition's, plus the
//! [`Skew`] that the copy came with. Neither ever gains on real time.

use std::time::Duration;

use bytes::Bytes;

use crate::stored::{OWN, hex};
use crate::{Commit, Level, Op, ShardId, limits};

/// The hex digits of a time or a `seq` in a timer's key.
pub const DIGITS: usize = 14;
/// Those of the place that the timer had among its commit's operations.
pub const PLACE_DIGITS: usize = 5;
/// What a queue's prefix has after its group.
pub const QUEUE: [u8; 2] = [OWN, b'x'];

const TAIL: usize = 2 * (DIGITS + 1) + PLACE_DIGITS;
const _: () = assert!(limits::COMMIT_OPS < 1 << (4 * PLACE_DIGITS));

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

impl Commit {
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

    #[test]
    fn no_key_of_a_caller_passes_for_a_timer() {
        let tail = "!x000000000000ff-00000000000007-00001";
        let own = format!("1/0123456789abacme{tail}");
        assert_eq!(split(own.as_bytes()), Some((&b"1/0123456789abacme!x"[..], 255)));
        assert_eq!(split(format!("1/0123456789abacme/0/{tail}").as_bytes()), None);
    }
}
