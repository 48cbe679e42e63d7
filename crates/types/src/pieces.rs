//! Keys and values that include a key which their own commit appends.

use bytes::Bytes;

use crate::{Blank, Commit, Fill, Op, ShardId};

/// Part of a key or a value. An append is named by its place among the commit's operations, from 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// These bytes.
    Bytes(Bytes),
    /// The whole key that an earlier append gets.
    KeyOf(u32),
    /// Only its 20 digits.
    NumberOf(u32),
}

impl<T: Into<Bytes>> From<T> for Piece {
    fn from(bytes: T) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl Op {
    /// The put of a `key` and a `value` that are joined from pieces, behind the `earlier` operations.
    pub fn joined(
        shard: ShardId,
        [key, value]: [&[Piece]; 2],
        earlier: &[Op],
    ) -> Result<Self, String> {
        let mut blanks = Vec::new();
        let mut join = |pieces: &[Piece], in_key| {
            let mut given = Vec::new();
            for piece in pieces {
                let op = match piece {
                    Piece::Bytes(bytes) => {
                        given.extend_from_slice(bytes);
                        continue;
                    }
                    Piece::KeyOf(op) | Piece::NumberOf(op) => *op,
                };
                let Some(Op::Append { prefix, .. }) = earlier.get(op as usize) else {
                    return Err(format!("operation {op} is no earlier append of this commit"));
                };
                // Each piece could otherwise copy a long prefix, without limit.
                if blanks.len() == crate::blanks::MOST || prefix.len() > crate::limits::KEY_BYTES {
                    return Err("a put names too many appended keys, or too long a one".into());
                }
                given.extend(prefix.iter().filter(|_| matches!(piece, Piece::KeyOf(_))));
                blanks.push(Blank { in_key, at: given.len() as u32, fill: Fill::Number(op) });
            }
            Ok(Bytes::from(given))
        };
        let (key, value) = (join(key, true)?, join(value, false)?);
        Ok(match blanks.is_empty() {
            true => Op::Put { shard, key, value },
            false => Op::PutWith { shard, key, value, blanks: blanks.into() },
        })
    }

    /// If the key that this writes at `place` ends in an append's number and has no other blank: what
    /// comes before that, and the append's place.
    pub fn numbered_by(&self, place: u32) -> Option<(&Bytes, u32)> {
        match self {
            Op::Append { prefix, .. } => Some((prefix, place)),
            Op::PutWith { key, blanks, .. } => match blanks.split_first()? {
                (&Blank { in_key: true, at, fill: Fill::Number(op) }, rest)
                    if at as usize == key.len() && Blank::length(rest, true) == 0 =>
                {
                    Some((key, op))
                }
                _ => None,
            },
            _ => None,
        }
    }
}

impl Commit {
    /// Adds an [`Op::joined`].
    ///
    /// ```
    /// # use shardroot_types::{Commit, Piece};
    /// let posted = Commit::new().append(1, "m/", "hi");
    /// let indexed = posted.put_joined(2, &["by/ann/".into(), Piece::KeyOf(0)], &[]);
    /// ```
    ///
    /// # Panics
    ///
    /// If a piece names no earlier append.
    pub fn put_joined(self, shard: ShardId, key: &[Piece], value: &[Piece]) -> Self {
        let op = Op::joined(shard, [key, value], &self.ops);
        self.op(op.unwrap_or_else(|why| panic!("{why}")))
    }
}
