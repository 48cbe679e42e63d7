//! Idempotency keys. Attempts under one key know nothing of each other, and any may be delayed.
//!
//! A key has one [record](shardroot_types::once), which is an own key of its group's position and has a
//! timer. So it moves with the group, outlives an erasure, and shows nowhere. These always hold:
//!
//! 1. A commit with any operation puts the record too, and runs only if there is none. One that changes
//!    nothing must write nothing, so none may have `skip_unchanged`.
//! 2. A conflict is told only once the record says so. Its conditions may hold again by the time that
//!    an earlier attempt arrives, and nothing else would stop that one.
//! 3. So are *invalid*, which may depend on what the group has, and a legal hold's refusal. No other attempt
//!    is called refused, since that would take the same record, and end the key's use.
//! 4. No attempt outlives the record: see [`TRY_LASTS`].
//! 5. A record goes when its commit is [taken back](TakeBack), and only if its letters have stubs.

mod take_back;

use std::time::Duration;

use bytes::Bytes;
use ring::digest::{self, SHA256};
use shardroot_types::once::{self, DIGEST_DIGITS, Fate};
use shardroot_types::{
    Ahead, Blank, Cause, Commit, CommitError, Condition, Conflict, Expect, Fill, Group, Level, Op,
    Outcome, Place, Receipt, Seq,
};

pub use self::take_back::TakeBack;
use crate::keys::{self, Copy};
use crate::{Position, timers};

/// An attempt sends nothing once it is this old. A record [lasts](once::LIFE) a minute longer than is
/// promised, and the rest of that is for the sockets of a gateway and a node. Each drops what has waited
/// in those while it stood still, and a node drops a caller that does.
pub const TRY_LASTS: Duration = Duration::from_secs(30);

const SKIPS: &str = "a commit with an idempotency key cannot have `skip_unchanged`, since one that changes \
                     nothing would save no key, and an earlier try could then still apply: leave out one of them";

/// One caller's try at a commit with a key. Send [`next`](Self::next) until [`hear`](Self::hear) ends it.
#[derive(Clone, Debug)]
pub struct Attempt {
    commit: Commit,
    key: Bytes,
    step: Step,
}

#[derive(Clone, Debug)]
enum Step {
    Run,
    /// It has met this verdict, which it must record.
    Record(CommitError),
    /// Another has saved the commit, and a root is needed that has it.
    Root(Seq, Ahead),
}

impl Attempt {
    /// Fails unless `commit` can have this `key`.
    pub fn new(commit: Commit, key: Bytes) -> Result<Self, CommitError> {
        let why = match (&commit.group, &commit.id) {
            (None, _) => "an idempotency key needs a group: in a plain partition, give an `id`",
            (_, Some(_)) => "give an idempotency key or an `id`, not both",
            _ => {
                // A leader of release 0.6.0 would run it.
                let record = |why| Step::Record(CommitError::Invalid(why));
                return Ok(Self { step: flaw_of(&commit).map_or(Step::Run, record), commit, key });
            }
        };
        Err(CommitError::Invalid(why.into()))
    }

    /// Makes it one that never runs. It is invalid, unless the key's record is of its commit.
    pub fn only_looking_up(self) -> Self {
        let why = "no such commit has used this idempotency key";
        Self { step: Step::Record(CommitError::Invalid(why.into())), ..self }
    }

    /// The commit to send now.
    pub fn next(&self) -> Commit {
        let fate = match &self.step {
            Step::Run => Bytes::new(),
            Step::Record(conflict) => self.fate_of(conflict).spell().into(),
            Step::Root(..) => return Commit { group: self.commit.group.clone(), ..Commit::new() },
        };
        self.commit.clone().when(0, self.key.clone(), Expect::Once(fate))
    }

    /// Takes the `outcome` of that, and gives the attempt's own if it has ended.
    pub fn hear(&mut self, outcome: Outcome) -> Option<Outcome> {
        let error = match (outcome, &self.step) {
            (Ok(receipt), Step::Run) => return Some(Ok(receipt)),
            (Ok(_), Step::Record(conflict)) => return Some(Err(conflict.clone())),
            (Ok(receipt), &Step::Root(seq, ahead)) => {
                return Some(Ok(Receipt { seq, ahead, ..receipt }));
            }
            (Err(error), _) => error,
        };
        let has_effects = self.commit.parts() > self.commit.conditions.len();
        self.step = match (Fate::in_verdict(&error), error, &self.step) {
            (Some(Fate::Saved(seq, ahead)), ..) => Step::Root(seq, ahead),
            (Some(Fate::Held), ..) => {
                let why = "a legal hold refused an earlier try under this idempotency key";
                return Some(Err(CommitError::Refused(Cause::Held, why.into())));
            }
            (Some(Fate::Invalid), ..) => {
                let why = "an earlier try under this idempotency key was invalid: take a new key";
                return Some(Err(CommitError::Invalid(why.into())));
            }
            (Some(fate), ..) => return Some(Err(self.conflict_of(fate))),
            (_, verdict @ (CommitError::Conflict(_) | CommitError::Invalid(_)), Step::Run)
                if has_effects =>
            {
                Step::Record(verdict)
            }
            (_, held @ CommitError::Refused(Cause::Held, _), Step::Run) => Step::Record(held),
            (_, CommitError::Refused(cause, why), _) => {
                return Some(Err(CommitError::Unknown(cause, why)));
            }
            (_, error, Step::Root(..)) if error.kind() != "unknown" => {
                return Some(Err(CommitError::Unknown(Cause::Unreachable, error.to_string())));
            }
            (_, error, _) => return Some(Err(error)),
        };
        None
    }

    fn fate_of(&self, conflict: &CommitError) -> Fate {
        match conflict {
            CommitError::Refused(Cause::Held, _) => return Fate::Held,
            CommitError::Invalid(_) => return Fate::Invalid,
            _ => {}
        }
        let Some(conflict) = Conflict::parse(&conflict.to_string()) else { return Fate::Conflict };
        let is_it = |op: &Op| match op {
            Op::Add { shard, key, .. } => {
                *key == conflict.key && self.place(*shard).as_ref() == Some(&conflict.place)
            }
            _ => false,
        };
        let op = || self.commit.ops.iter().position(is_it).map(Fate::Op);
        conflict.condition().map(Fate::Condition).or_else(op).unwrap_or(Fate::Conflict)
    }

    fn conflict_of(&self, fate: Fate) -> CommitError {
        const WHAT: &str = "was in conflict at an earlier try under this idempotency key";
        let culprit = match fate {
            Fate::Condition(at) => self.commit.conditions.get(at).map(|it| (it.shard, &it.key)),
            Fate::Op(at) => self.commit.ops.get(at).and_then(keys::of_op),
            Fate::Saved(..) | Fate::Conflict | Fate::Held | Fate::Invalid => None,
        };
        let named = culprit.and_then(|(lane, key)| {
            Some(Conflict {
                place: self.place(lane)?,
                key: key.clone(),
                is_cut: false,
                what: WHAT.into(),
            })
        });
        CommitError::Conflict(named.map_or(format!("the commit {WHAT}"), |it| it.to_string()))
    }

    fn place(&self, lane: u32) -> Option<Place> {
        self.commit.group.as_ref()?.lane_name(lane).cloned().map(Place::Lane)
    }
}

/// Why `commit` is invalid, where release 0.6.0 may have saved it. So only a lack of a record makes it so.
fn flaw_of(commit: &Commit) -> Option<String> {
    commit.check_timers().err().or_else(|| commit.skip_unchanged.then(|| SKIPS.into()))
}

/// Takes the key from a caller's `commit`, with the fate that it is to record in place of running, and
/// any flaw that keeps it from running.
pub(crate) fn take(commit: &mut Commit) -> Result<Option<(Bytes, Bytes, String)>, String> {
    let last = commit.conditions.pop_if(|it| matches!(it.expect, Expect::Once(_)));
    let Some(Condition { key, expect: Expect::Once(fate), .. }) = last else { return Ok(None) };
    if !(1..=once::KEY_BYTES).contains(&key.len()) {
        return Err(format!("an idempotency key has 1 to {} bytes", once::KEY_BYTES));
    }
    if fate.len() > once::FATE_BYTES || fate.first().is_some_and(|it| !it.is_ascii_lowercase()) {
        return Err("`once` is empty, or names the part of its commit that had a conflict".into());
    }
    let flaw = fate.is_empty().then(|| flaw_of(commit)).flatten();
    Ok(Some((key, fate, flaw.unwrap_or_default())))
}

/// Puts that back into `commit`, which now has the keys of `copy`, and has this `digest`. The cluster has
/// that `level`, or the highest.
pub(crate) fn place(
    (copy, group, position): (Copy, &Group, Position),
    (key, fate, flaw): (Bytes, Bytes, String),
    (digest, level): (u64, Option<Level>),
    commit: &mut Commit,
) {
    let hash =
        digest::digest(&SHA256, &[&[group.name.len() as u8][..], &group.name, &key].concat());
    let hash = u128::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes"));
    // The last byte keeps it from ending in 20 digits, as an appended key does.
    let key = copy.own_key(position, &[], format!("i{hash:032x}-").as_bytes());
    let (shard, digest) = (copy.first_shard, Bytes::from(format!("{digest:0DIGEST_DIGITS$x}")));
    let record = if fate.is_empty() {
        let end = if level.is_none_or(|it| it >= Level::SIX) { once::HAS_STUBS } else { "" };
        let value = Bytes::from([&digest, once::SAVED.as_bytes(), end.as_bytes()].concat());
        let blanks = [Blank::of_value(value.len() - end.len(), Fill::Ahead)].into();
        (!commit.ops.is_empty()).then(|| Op::PutWith { shard, key: key.clone(), value, blanks })
    } else {
        (commit.conditions, commit.ops, commit.skip_unchanged) = Default::default();
        Some(Op::Put { shard, key: key.clone(), value: [&digest[..], &fate].concat().into() })
    };
    if let Some(record) = record {
        commit
            .ops
            .extend([record, timers::set(copy, &key, None, once::LIFE, commit.ops.len() + 1)]);
    }
    commit.conditions.push(Condition {
        shard,
        key,
        expect: Expect::Once([&digest, flaw.as_bytes()].concat().into()),
    });
}
