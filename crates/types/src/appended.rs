//! The keys that a commit's appends wrote.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Commit, Op, Receipt, appended_key};

/// Which of a commit's appends got a number above its `seq`, since a key was put or loaded there. A store
/// keeps half a million receipts, so this has a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ahead {
    /// None did.
    #[default]
    None,
    /// One did.
    One {
        /// Its place among the commit's operations, from 0.
        op: u32,
        /// What it got.
        number: u64,
    },
    /// Several did, or one passed 2^64, or an earlier release saved the commit.
    Unknown,
}

/// The prefixes of a commit's appends, each with its place. Keep this while the commit is away.
#[derive(Clone, Debug, Default)]
pub struct Appends(Vec<(u32, Bytes)>);

impl Commit {
    /// What turns its receipt into the keys that it appended.
    pub fn appends(&self) -> Appends {
        let prefix = |(at, op): (u32, &Op)| match op {
            Op::Append { prefix, .. } => Some((at, prefix.clone())),
            _ => None,
        };
        Appends((0..).zip(&self.ops).filter_map(prefix).collect())
    }
}

impl Appends {
    /// Their keys in order, unless the commit's `receipt` has [`Ahead::Unknown`].
    pub fn keys(&self, receipt: &Receipt) -> Option<Vec<Vec<u8>>> {
        let key = |(at, prefix): &(u32, Bytes)| match receipt.ahead {
            Ahead::Unknown => None,
            Ahead::One { op, number } if op == *at => Some(appended_key(prefix, number)),
            _ => Some(appended_key(prefix, receipt.seq)),
        };
        self.0.iter().map(key).collect()
    }
}
