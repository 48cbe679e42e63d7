//! The part of a commit that reads: its conditions, its `add`s and `skip_unchanged`.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    Cause, Commit, CommitError, Condition, Error, Expect, Op, Seq, ShardId, Versioned, appended_key,
};

/// Why a commit could not be resolved.
pub(super) enum Stop {
    /// A key is not in memory.
    Cold,
    Failed(CommitError),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Stop::Failed(CommitError::Refused(Cause::of(&error), error.to_string()))
    }
}

/// The stored keys that resolving `commit` may read.
pub(super) fn keys_read(commit: &Commit) -> impl Iterator<Item = (ShardId, &Bytes)> {
    let by_ops = commit.ops.iter().filter_map(|op| match op {
        Op::Add { shard, key, .. } => Some((*shard, key)),
        Op::Put { shard, key, .. } | Op::Delete { shard, key } if commit.skip_unchanged => {
            Some((*shard, key))
        }
        _ => None,
    });
    commit.conditions.iter().map(|condition| (condition.shard, &condition.key)).chain(by_ops)
}

/// Checks the conditions, and gives the operations to log if the commit becomes `seq`. `stored`
/// reads a key as all earlier commits leave it.
pub(super) fn resolve(
    commit: &Commit,
    seq: Seq,
    stored: impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>, Stop>,
) -> Result<Vec<Op>, Stop> {
    for (at, condition) in commit.conditions.iter().enumerate() {
        check(at, condition, stored(condition.shard, &condition.key)?)?;
    }
    let mut own =
        OwnWrites { seq, ops: Vec::with_capacity(commit.ops.len()), ..OwnWrites::default() };
    for op in &commit.ops {
        let mut current = |shard: ShardId, key: &Bytes| own.current(shard, key, &stored);
        let op = match op {
            Op::Put { shard, key, value }
                if commit.skip_unchanged && current(*shard, key)?.as_ref() == Some(value) =>
            {
                continue;
            }
            Op::Delete { shard, key }
                if commit.skip_unchanged && current(*shard, key)?.is_none() =>
            {
                continue;
            }
            Op::Add { shard, key, by } => {
                let before = current(*shard, key)?;
                let value = add(*shard, key, before.as_deref(), *by)?;
                if commit.skip_unchanged && before.as_ref() == Some(&value) {
                    continue;
                }
                Op::Put { shard: *shard, key: key.clone(), value }
            }
            Op::Append { shard, prefix, value } => Op::Put {
                shard: *shard,
                key: appended_key(prefix, seq).into(),
                value: value.clone(),
            },
            other => other.clone(),
        };
        own.ops.push(op);
    }
    Ok(own.ops)
}

fn conflict(shard: ShardId, key: &[u8], what: String) -> Stop {
    Stop::Failed(CommitError::Conflict(format!(
        "key \"{}\" of shard {shard} {what}",
        key.escape_ascii()
    )))
}

fn check(at: usize, condition: &Condition, found: Option<Versioned>) -> Result<(), Stop> {
    let wanted = match (&condition.expect, &found) {
        (Expect::Absent, None) | (Expect::Present, Some(_)) => return Ok(()),
        (Expect::Version(version), Some(found)) if found.version == *version => return Ok(()),
        (Expect::Value(value), Some(found)) if found.value == value => return Ok(()),
        (Expect::Absent, _) => "it absent".into(),
        (Expect::Present, _) => "it present".into(),
        (Expect::Version(version), _) => format!("version {version}"),
        (Expect::Value(_), _) => "another value".into(),
    };
    let state =
        found.map_or("is absent".into(), |found| format!("is at version {}", found.version));
    Err(conflict(
        condition.shard,
        &condition.key,
        format!("{state}, and condition {at} wants {wanted}"),
    ))
}

fn add(shard: ShardId, key: &[u8], counter: Option<&[u8]>, by: i64) -> Result<Bytes, Stop> {
    let before = counter.map_or(Some(0), |text| str::from_utf8(text).ok()?.parse::<i64>().ok());
    let before = before
        .ok_or_else(|| conflict(shard, key, "is not a counter, so add cannot change it".into()))?;
    let after = before
        .checked_add(by)
        .ok_or_else(|| conflict(shard, key, format!("is {before}; adding {by} overflows")))?;
    Ok(after.to_string().into())
}

/// A commit's operations so far, which its later ones must see.
#[derive(Default)]
struct OwnWrites {
    seq: Seq,
    ops: Vec<Op>,
    /// How many of `ops` are in the two indexes below, which hold places in `ops`.
    indexed: usize,
    last_write: BTreeMap<(ShardId, Bytes), usize>,
    range_deletes: BTreeMap<ShardId, Vec<usize>>,
}

impl OwnWrites {
    fn current(
        &mut self,
        shard: ShardId,
        key: &Bytes,
        stored: impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>, Stop>,
    ) -> Result<Option<Bytes>, Stop> {
        self.index();
        let written = self.last_write.get(&(shard, key.clone())).copied();
        let found = match written.map(|at| &self.ops[at]) {
            Some(Op::Put { value, .. }) => {
                Some(Versioned { value: value.clone(), version: self.seq })
            }
            Some(_) => None,
            None => stored(shard, key)?,
        };
        let ranges = self.range_deletes.get(&shard).into_iter().flatten().rev();
        let mut later = ranges.take_while(|&&at| Some(at) > written).map(|&at| &self.ops[at]);
        Ok(found
            .filter(|found| !later.any(|range| covers(range, key, found.version)))
            .map(|found| found.value))
    }

    fn index(&mut self) {
        for (at, op) in self.ops.iter().enumerate().skip(self.indexed) {
            match op {
                Op::Put { shard, key, .. } | Op::Delete { shard, key } => {
                    self.last_write.insert((*shard, key.clone()), at);
                }
                _ => self.range_deletes.entry(op.shard()).or_default().push(at),
            }
        }
        self.indexed = self.ops.len();
    }
}

fn covers(range: &Op, key: &Bytes, version: Seq) -> bool {
    matches!(range, Op::DeleteRange { start, end, before_seq, .. }
        if start <= key && end.as_ref().is_none_or(|end| key < end) && before_seq.is_none_or(|seq| version < seq))
}
