//! Puts whose keys and values have parts that are known only once their commit is ordered.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Op;
use crate::commit::NUMBER_DIGITS;
use crate::timers::DIGITS;

/// The most blanks in one put.
pub(crate) const MOST: usize = 256;

/// A place in an [`Op::PutWith`] where the store inserts something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blank {
    /// It is in the key, and otherwise in the value.
    pub in_key: bool,
    /// How many of the given bytes come before it.
    pub at: u32,
    /// What goes there.
    pub fill: Fill,
}

/// What a [`Blank`] stands for. A node takes only the first from the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fill {
    /// The 20 digits that the commit's append at this place among its operations gets.
    Number(u32),
    /// The commit's `seq`, in hex.
    Seq,
    /// The time on the partition's [clock](crate::timers), in hex. That starts the clock.
    Now,
    /// The same so much later, on the clock whose [`Skew`](crate::timers::Skew) has this key.
    Deadline(Duration, Bytes),
    /// Which of the commit's appends got a number above its `seq`, as a [record](crate::once) has it.
    Ahead,
}

impl Fill {
    /// Its length.
    pub fn digits(&self) -> usize {
        match self {
            Self::Number(_) => NUMBER_DIGITS,
            Self::Ahead => crate::once::AHEAD_DIGITS,
            _ => DIGITS,
        }
    }
}

impl Blank {
    /// One after so many bytes of the key.
    pub fn of_key(at: usize, fill: Fill) -> Self {
        Self { in_key: true, at: at as u32, fill }
    }

    /// One after so many bytes of the value.
    pub fn of_value(at: usize, fill: Fill) -> Self {
        Self { in_key: false, at: at as u32, fill }
    }

    /// What `blanks` add to the key, or else to the value.
    pub fn length(blanks: &[Self], in_key: bool) -> usize {
        blanks.iter().filter(|it| it.in_key == in_key).map(|it| it.fill.digits()).sum()
    }
}

/// Checks the `blanks` of a put of `key` and `value`, which is one of `ops`.
pub(crate) fn check(blanks: &[Blank], [key, value]: [&[u8]; 2], ops: &[Op]) -> Result<(), String> {
    if blanks.len() > MOST {
        return Err(format!("put_with has {} blanks, and the limit is {MOST}", blanks.len()));
    }
    if !blanks.is_sorted_by_key(|it| (!it.in_key, it.at)) {
        return Err("put_with lists its blanks in order, with those of the key first".into());
    }
    for Blank { in_key, at, fill } in blanks {
        if *at as usize > if *in_key { key } else { value }.len() {
            return Err("put_with has a blank past the end of its key or value".into());
        }
        if let &Fill::Number(op) = fill
            && !matches!(ops.get(op as usize), Some(Op::Append { .. }))
        {
            return Err(format!("put_with wants the number of operation {op}, which is no append"));
        }
    }
    Ok(())
}
