//! Retention rules.

pub mod pattern;

use std::time::Duration;

use crate::{Bytes, Commit, Op, ShardId};

/// The shard whose log and tables hold the rules.
pub const RULES_SHARD: ShardId = 0;

/// Keys that begin with `pattern` are deleted once they have not been written for `after`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retention {
    /// See [`Op::Expire`].
    pub pattern: Bytes,
    /// The age, as `Store::seq_older_than` measures it.
    pub after: Duration,
}

impl Commit {
    /// Adds an [`Op::SetRetention`] that makes or replaces the rule for `pattern`.
    pub fn set_retention(self, pattern: impl Into<Bytes>, after: Duration) -> Self {
        self.op(Op::SetRetention { pattern: pattern.into(), after: Some(after) })
    }

    /// Adds an [`Op::SetRetention`] that removes the rule for `pattern`, if there is one.
    pub fn remove_retention(self, pattern: impl Into<Bytes>) -> Self {
        self.op(Op::SetRetention { pattern: pattern.into(), after: None })
    }
}

/// A checked age as it is logged, where 0 removes the rule.
pub fn micros(after: Option<Duration>) -> u64 {
    after.map_or(0, |after| after.as_micros() as u64)
}

/// Checks a rule's age. Zero is refused, since elsewhere it often means for ever.
pub fn check_age(after: Duration) -> Result<(), String> {
    match after.as_micros() {
        0 => Err("a retention's age must be above zero; to keep keys, remove the rule".into()),
        micros if micros > u64::MAX.into() => Err("a retention's age is too long".into()),
        _ => Ok(()),
    }
}
