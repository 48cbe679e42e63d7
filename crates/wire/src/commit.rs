//! Commits and their outcomes, to and from the wire.

use std::time::Duration;

use shardroot_types::{
    Ahead, Blank, Cause, Commit, CommitError, Condition, Expect, Fill, Group, Identity, Letter, Op,
    Receipt, Retention,
};

use crate::pb::{self, condition, op::Kind};
use crate::{Malformed, parse_all, repeated, root_bytes};

/// The fence belongs to an attempt, so it travels in the request around the commit.
impl From<Commit> for pb::Commit {
    fn from(commit: Commit) -> Self {
        Self {
            id: commit.id.map(Into::into),
            conditions: repeated(commit.conditions),
            ops: repeated(commit.ops),
            skip_unchanged: commit.skip_unchanged,
            group: commit.group.map(|group| (*group).into()),
            send: repeated(commit.letters),
        }
    }
}

impl pb::Commit {
    /// The store's form of this commit, as an attempt under `fence`.
    pub fn attempt(mut self, fence: Option<u64>) -> Result<Commit, Malformed> {
        let mut commit = Commit::new();
        self.move_into(&mut commit, fence).map(|()| commit)
    }

    /// The same in place of `commit`. Both keep their room for operations.
    pub(crate) fn move_into(
        &mut self,
        commit: &mut Commit,
        fence: Option<u64>,
    ) -> Result<(), Malformed> {
        let Commit { id, conditions, ops, skip_unchanged, group, letters } = commit;
        *id = self.id.take().map(|id| Identity { fence, ..id.into() });
        *conditions = parse_all(std::mem::take(&mut self.conditions))?;
        *skip_unchanged = self.skip_unchanged;
        *group = self.group.take().map(|group| Box::new(group.into()));
        *letters = parse_all(std::mem::take(&mut self.send))?;
        ops.clear();
        self.ops.drain(..).try_for_each(|op| op.of_a_caller().map(|op| ops.push(op)))
    }
}

impl pb::Op {
    /// The store's form, if a caller may ask for it.
    pub(crate) fn of_a_caller(self) -> Result<Op, Malformed> {
        match self.kind {
            // The store cannot check its rules.
            Some(Kind::PutAt(_)) => {
                Err(Malformed("a node takes no put_at from the network: send a put"))
            }
            _ => self.try_into(),
        }
    }
}

impl From<Identity> for pb::Identity {
    fn from(id: Identity) -> Self {
        let Identity { client, number, settled_below, since, revived, is_resent, .. } = id;
        let (born, group_born) =
            if id.is_born_in_group { (None, id.born) } else { (id.born, None) };
        Self { client, number, settled_below, since, born, group_born, revived, is_resent }
    }
}

impl From<pb::Identity> for Identity {
    fn from(id: pb::Identity) -> Self {
        let pb::Identity {
            client,
            number,
            settled_below,
            since,
            born,
            group_born,
            revived,
            is_resent,
        } = id;
        let (born, is_born_in_group) = (group_born.or(born), group_born.is_some());
        Self {
            settled_below,
            since,
            born,
            is_born_in_group,
            revived,
            is_resent,
            ..Self::new(client, number)
        }
    }
}

impl From<Letter> for pb::Letter {
    fn from(Letter { to, ops }: Letter) -> Self {
        Self { ops: repeated(ops), group: Some(to.into()) }
    }
}

impl TryFrom<pb::Letter> for Letter {
    type Error = Malformed;

    fn try_from(pb::Letter { ops, group }: pb::Letter) -> Result<Self, Malformed> {
        Ok(Self { to: group.unwrap_or_default().into(), ops: parse_all(ops)? })
    }
}

impl From<Group> for pb::Group {
    fn from(Group { name, lanes, tenure }: Group) -> Self {
        Self { name, lanes, tenure }
    }
}

impl From<pb::Group> for Group {
    fn from(pb::Group { name, lanes, tenure }: pb::Group) -> Self {
        Self { name, lanes, tenure }
    }
}

impl From<Op> for pb::Op {
    fn from(op: Op) -> Self {
        let kind = match op {
            Op::Put { shard, key, value } => Kind::Put(pb::Put { shard, key, value }),
            Op::PutAt { shard, key, value, version } => {
                Kind::PutAt(pb::PutAt { shard, key, value, version })
            }
            Op::Delete { shard, key } => Kind::Delete(pb::Delete { shard, key }),
            Op::DeleteRange { shard, start, end, before_seq } => {
                Kind::DeleteRange(pb::DeleteRange { shard, start, end, before_seq })
            }
            Op::Add { shard, key, by } => Kind::Add(pb::Add { shard, key, by }),
            Op::Append { shard, prefix, value } => {
                Kind::Append(pb::Append { shard, prefix, value })
            }
            Op::Expire { shard, pattern, before_seq } => {
                Kind::Expire(pb::Expire { shard, pattern, before_seq })
            }
            Op::SetRetention { pattern, after } => {
                Kind::SetRetention(pb::SetRetention { pattern, after_micros: after.map(micros) })
            }
            Op::Backdate { of_shard, first, last, age } => {
                Kind::Backdate(pb::Backdate { of_shard, first, last, age_micros: micros(age) })
            }
            Op::DeleteAfter { shard, key, is_appended: appended, after } => {
                let after_micros = micros(after.saturating_add(Duration::from_nanos(999)));
                Kind::DeleteAfter(pb::DeleteAfter { shard, key, appended, after_micros })
            }
            Op::PutWith { shard, key, value, blanks } => {
                Kind::PutWith(pb::PutWith { shard, key, value, blanks: repeated(blanks.into()) })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Op> for Op {
    type Error = Malformed;

    fn try_from(op: pb::Op) -> Result<Self, Malformed> {
        let missing = Malformed(
            "an op needs one of put, put_with, delete, delete_after, delete_range, add, append, expire, set_retention and backdate",
        );
        Ok(match op.kind.ok_or(missing)? {
            Kind::Put(pb::Put { shard, key, value }) => Op::Put { shard, key, value },
            Kind::PutAt(pb::PutAt { shard, key, value, version }) => {
                Op::PutAt { shard, key, value, version }
            }
            Kind::Delete(pb::Delete { shard, key }) => Op::Delete { shard, key },
            Kind::DeleteRange(pb::DeleteRange { shard, start, end, before_seq }) => {
                Op::DeleteRange { shard, start, end, before_seq }
            }
            Kind::Add(pb::Add { shard, key, by }) => Op::Add { shard, key, by },
            Kind::Append(pb::Append { shard, prefix, value }) => {
                Op::Append { shard, prefix, value }
            }
            Kind::Expire(pb::Expire { shard, pattern, before_seq }) => {
                Op::Expire { shard, pattern, before_seq }
            }
            Kind::SetRetention(pb::SetRetention { pattern, after_micros }) => {
                Op::SetRetention { pattern, after: after_micros.map(Duration::from_micros) }
            }
            Kind::Backdate(pb::Backdate { of_shard, first, last, age_micros }) => {
                Op::Backdate { of_shard, first, last, age: Duration::from_micros(age_micros) }
            }
            Kind::DeleteAfter(pb::DeleteAfter { shard, key, appended, after_micros }) => {
                let after = Duration::from_micros(after_micros);
                Op::DeleteAfter { shard, key, is_appended: appended, after }
            }
            Kind::PutWith(pb::PutWith { shard, key, value, blanks }) => Op::PutWith {
                shard,
                key,
                value,
                blanks: blanks.into_iter().map(Into::into).collect(),
            },
        })
    }
}

/// Only a store's own process has any other fill. It names no append, so a node refuses it.
impl From<Blank> for pb::Blank {
    fn from(Blank { in_key, at, fill }: Blank) -> Self {
        Self { in_key, at, op: if let Fill::Number(op) = fill { op } else { u32::MAX } }
    }
}

impl From<pb::Blank> for Blank {
    fn from(pb::Blank { in_key, at, op }: pb::Blank) -> Self {
        Self { in_key, at, fill: Fill::Number(op) }
    }
}

impl From<Retention> for pb::SetRetention {
    fn from(Retention { pattern, after }: Retention) -> Self {
        Self { pattern, after_micros: Some(micros(after)) }
    }
}

impl TryFrom<pb::SetRetention> for Retention {
    type Error = Malformed;

    fn try_from(rule: pb::SetRetention) -> Result<Self, Malformed> {
        let micros = rule.after_micros.ok_or(Malformed("a listed rule needs an age"))?;
        Ok(Self { pattern: rule.pattern, after: Duration::from_micros(micros) })
    }
}

fn micros(age: Duration) -> u64 {
    age.as_micros().try_into().unwrap_or(u64::MAX)
}

impl From<Condition> for pb::Condition {
    fn from(Condition { shard, key, expect }: Condition) -> Self {
        let expect = match expect {
            Expect::Absent => condition::Expect::Absent(true),
            Expect::Present => condition::Expect::Absent(false),
            Expect::Version(seq) => condition::Expect::Version(seq),
            Expect::Tenure(seq) => condition::Expect::Tenure(seq),
            Expect::Once(fate) => condition::Expect::Once(fate),
            Expect::Value(value) => condition::Expect::Value(value),
            // No caller may send it, and a node refuses a condition that expects nothing.
            Expect::Preserving => return Self { shard, key, expect: None },
        };
        Self { shard, key, expect: Some(expect) }
    }
}

impl TryFrom<pb::Condition> for Condition {
    type Error = Malformed;

    fn try_from(pb::Condition { shard, key, expect }: pb::Condition) -> Result<Self, Malformed> {
        let missing = Malformed("a condition needs one of absent, version and value");
        let expect = match expect.ok_or(missing)? {
            condition::Expect::Absent(true) => Expect::Absent,
            condition::Expect::Absent(false) => Expect::Present,
            condition::Expect::Version(seq) => Expect::Version(seq),
            condition::Expect::Tenure(seq) => Expect::Tenure(seq),
            condition::Expect::Once(fate) => Expect::Once(fate),
            condition::Expect::Value(value) => Expect::Value(value),
        };
        Ok(Self { shard, key, expect })
    }
}

impl From<Receipt> for pb::Receipt {
    fn from(receipt: Receipt) -> Self {
        let Receipt { seq, root, root_seq, ahead } = receipt;
        Self { seq, root: root_bytes(root), root_seq, ahead: pb::Ahead::of(ahead) }
    }
}

impl pb::Ahead {
    /// The field for `ahead`.
    pub fn of(ahead: Ahead) -> Option<Self> {
        match ahead {
            Ahead::None => Some(Self::default()),
            Ahead::One { op, number } => Some(Self { op: Some(op), number }),
            Ahead::Unknown => None,
        }
    }

    /// The other way.
    pub fn parse(field: Option<Self>) -> Ahead {
        let known = |Self { op, number }| op.map_or(Ahead::None, |op| Ahead::One { op, number });
        field.map_or(Ahead::Unknown, known)
    }
}

impl pb::Unsaved {
    /// Says that the commit at `position` ended in `error`.
    pub fn new(position: u64, error: CommitError) -> Self {
        let (verdict, cause, message) = match error {
            CommitError::Invalid(message) => (pb::Verdict::Invalid, None, message),
            CommitError::Conflict(message) => (pb::Verdict::Conflict, None, message),
            CommitError::Refused(cause, message) => (pb::Verdict::Refused, Some(cause), message),
            CommitError::Unknown(cause, message) => (pb::Verdict::Unknown, Some(cause), message),
        };
        let cause = cause.map(pb::Cause::from).unwrap_or_default();
        Self { position, verdict: verdict.into(), cause: cause.into(), message }
    }
}

/// A verdict that this release does not know reads as unknown, which is always safe.
impl From<pb::Unsaved> for CommitError {
    fn from(unsaved: pb::Unsaved) -> Self {
        let cause = unsaved.cause().into();
        match unsaved.verdict() {
            pb::Verdict::Invalid => CommitError::Invalid(unsaved.message),
            pb::Verdict::Conflict => CommitError::Conflict(unsaved.message),
            pb::Verdict::Refused => CommitError::Refused(cause, unsaved.message),
            pb::Verdict::Unknown => CommitError::Unknown(cause, unsaved.message),
        }
    }
}

macro_rules! same_causes {
    ($($cause:ident),*) => {
        impl From<Cause> for pb::Cause {
            fn from(cause: Cause) -> Self {
                match cause { $(Cause::$cause => Self::$cause),* }
            }
        }

        impl From<pb::Cause> for Cause {
            fn from(cause: pb::Cause) -> Self {
                match cause { $(pb::Cause::$cause => Self::$cause),* }
            }
        }
    };
}

same_causes! {
    Unreachable, Overloaded, DiskFull, DiskError, Damaged, Superseded, Forgotten, Fenced, NotLeader,
    Closed, Moved, Held
}

/// Whether `error` leaves its commit for another attempt to decide. Such an answer ends a stream,
/// so that no later commit overtakes it.
pub fn is_undecided(error: &CommitError) -> bool {
    match error {
        CommitError::Unknown(cause, _) => !matches!(cause, Cause::Forgotten | Cause::Moved),
        CommitError::Refused(cause, _) => {
            matches!(cause, Cause::NotLeader | Cause::Fenced | Cause::Closed)
        }
        CommitError::Invalid(_) | CommitError::Conflict(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_put_at_travels_in_a_feed_and_in_no_commit() {
        let commit = Commit::new().put_at(1, "k", "v", 7);
        let op = &commit.ops[0];
        assert_eq!(Op::try_from(pb::Op::from(op.clone())).ok().as_ref(), Some(op));
        assert!(pb::Commit::from(commit).attempt(None).is_err());
    }
}
