//! Retention: rules by which the store itself deletes old keys of a kind.
//!
//! A rule is saved by a commit, in shard 0, so every copy and backup has it. Whichever copy takes
//! commits carries it out with further commits, of one operation for each shard that has something
//! due. No copy deletes anything on its own, so roots and feeds agree on what went.

mod expirer;
mod load_passes;
mod loads;
mod notices;
mod pass;
pub(crate) mod pattern;

use std::time::Duration;

use bytes::Bytes;

pub(crate) use expirer::Expirer;
pub use loads::KeyAges;
pub(crate) use loads::Loads;
pub(crate) use notices::{Basis, LoadNotice, Notices};

use crate::shared::Part;
use crate::{Commit, Op, Result, ShardId, Store};

/// The shard whose log and tables hold the rules.
pub(crate) const RULES_SHARD: ShardId = 0;

/// Keys that begin with `pattern` are deleted once they have not been written for `after`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retention {
    /// See [`Op::Expire`].
    pub pattern: Bytes,
    /// The age, as [`Store::seq_older_than`] measures it.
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

impl Store {
    /// The retention rules, by pattern. It may read the disk.
    pub fn retention(&self) -> Result<Vec<Retention>> {
        let core = self.core.enter().ok_or_else(crate::Error::closed)?;
        Ok(core.tree(RULES_SHARD).expiry(&core.forest, self.head().seq)?.rules())
    }
}

/// A checked age as it is logged, where 0 removes the rule.
pub(crate) fn micros(after: Option<Duration>) -> u64 {
    after.map_or(0, |after| after.as_micros() as u64)
}

/// Checks a rule's age. Zero is refused, since elsewhere it often means for ever.
pub(crate) fn check_age(after: Duration) -> Result<(), String> {
    match after.as_micros() {
        0 => Err("a retention's age must be above zero; to keep keys, remove the rule".into()),
        micros if micros > u64::MAX.into() => Err("a retention's age is too long".into()),
        _ => Ok(()),
    }
}
