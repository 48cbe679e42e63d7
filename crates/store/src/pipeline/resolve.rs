//! The part of a commit that reads: its conditions, its `add`s and `append`s, and `skip_unchanged`.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;

use crate::commit::{NUMBER_DIGITS, Number, numbered_key, split_number};
use crate::table::Moment;
use crate::tree::{Deletes, LogFloors};
use crate::{
    Cause, Commit, CommitError, Condition, Error, Expect, Op, Seq, ShardId, Versioned, limits,
};

/// Why a commit could not be resolved.
pub(super) enum Stop {
    /// A key is not in memory.
    Cold,
    /// An earlier commit of its stream must be settled first.
    Early,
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

/// The shard and prefix of each of its appends.
pub(super) fn appends(commit: &Commit) -> impl Iterator<Item = (ShardId, &Bytes)> {
    commit.ops.iter().filter_map(|op| match op {
        Op::Append { shard, prefix, .. } => Some((*shard, prefix)),
        _ => None,
    })
}

/// Wraps a way to read stored keys, so that it fails once one commit has read too much.
pub(super) fn metered(
    stored: impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>, Stop>,
) -> impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>, Stop> {
    let (bytes, limit) = (Cell::new(0), limits::COMMIT_READ_BYTES);
    move |shard, key| {
        let found = stored(shard, key)?;
        bytes.update(|bytes| bytes + found.as_ref().map_or(0, |found| found.value.len()));
        if bytes.get() > limit {
            return Err(Stop::Failed(CommitError::Invalid(format!(
                "commit too large: the values that it reads pass the limit of {limit} bytes; split it"
            ))));
        }
        Ok(found)
    }
}

/// Checks the conditions, and gives the operations to log if the commit becomes `seq`. `stored`
/// reads a key as all earlier commits leave it. `last_number` gives the highest number that they
/// leave under a prefix, if that is `seq` or more.
pub(super) fn resolve(
    commit: &Commit,
    seq: Seq,
    stored: impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>, Stop>,
    last_number: impl Fn(ShardId, &[u8]) -> Result<Option<Number>, Stop>,
) -> Result<Vec<Op>, Stop> {
    let stored = metered(stored);
    for (at, condition) in commit.conditions.iter().enumerate() {
        check(at, condition, stored(condition.shard, &condition.key)?)?;
    }
    let mut own =
        OwnWrites { seq, ops: Vec::with_capacity(commit.ops.len()), ..OwnWrites::default() };
    // The numbers of `seq` or more that this commit has put so far, by shard and prefix.
    let mut own_numbers = BTreeMap::new();
    for op in &commit.ops {
        if let Op::Put { shard, key, .. } | Op::Add { shard, key, .. } = op
            && let Some((prefix, number)) = split_number(key).filter(|it| it.1 >= seq.into())
        {
            let last = own_numbers.entry((*shard, prefix)).or_insert(number);
            *last = number.max(*last);
        }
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
            Op::Append { shard, prefix, value } => {
                let own_last = own_numbers.get(&(*shard, &prefix[..])).copied();
                let key =
                    next_key(*shard, prefix, seq, last_number(*shard, prefix)?.max(own_last))?;
                Op::Put { shard: *shard, key, value: value.clone() }
            }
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

/// The key for an append of commit `seq`, which must go after the number `last`.
fn next_key(shard: ShardId, prefix: &[u8], seq: Seq, last: Option<Number>) -> Result<Bytes, Stop> {
    let number = last.map_or(seq.into(), |last| last + 1);
    if number == Number::pow(10, NUMBER_DIGITS as u32) {
        let why = "has the highest number there is, so append cannot go after it".into();
        return Err(conflict(shard, &numbered_key(prefix, number - 1), why));
    }
    Ok(numbered_key(prefix, number).into())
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
    /// How many of `ops` are in the indexes below.
    indexed: usize,
    /// Places in `ops`.
    last_write: BTreeMap<(ShardId, Bytes), usize>,
    range_deletes: BTreeMap<ShardId, Deletes>,
    floors: BTreeMap<ShardId, LogFloors>,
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
        let found = match written.map(|at| (at, &self.ops[at])) {
            Some((at, Op::Put { value, .. })) => Some((moment(self.seq, at), value.clone())),
            Some(_) => None,
            None => stored(shard, key)?.map(|found| (Moment::of(found.version), found.value)),
        };
        let below = self.range_deletes.get(&shard).map(|deletes| deletes.below(key, self.seq));
        let floor = self.floors.get(&shard).map(|floors| Moment::of(floors.below(key, self.seq)));
        Ok(found.filter(|&(moment, _)| Some(moment) >= below.max(floor)).map(|(_, value)| value))
    }

    fn index(&mut self) {
        for (at, op) in self.ops.iter().enumerate().skip(self.indexed) {
            match op {
                Op::Put { shard, key, .. } | Op::Delete { shard, key } => {
                    self.last_write.insert((*shard, key.clone()), at);
                }
                Op::DeleteRange { shard, start, end, before_seq } => {
                    let (moment, before_seq) =
                        (moment(self.seq, at), before_seq.unwrap_or(Seq::MAX));
                    let deletes = self.range_deletes.entry(*shard).or_default();
                    deletes.push(moment, start, end.as_deref(), before_seq);
                }
                Op::Expire { shard, pattern, before_seq } => {
                    self.floors.entry(*shard).or_default().push(pattern, *before_seq, self.seq);
                }
                Op::SetRetention { .. } | Op::Backdate { .. } => {}
                Op::Add { .. } | Op::Append { .. } => unreachable!("these have become puts"),
            }
        }
        self.indexed = self.ops.len();
    }
}

fn moment(seq: Seq, at: usize) -> Moment {
    Moment { seq, op: at as u32 }
}
