//! What a store knows of an idempotency key: its *record*. `shardroot_groups::once` has the rules.
//!
//! A record's value is its commit's digest, and then its [`Fate`]. No caller's bytes are in it.

use std::time::Duration;

use crate::{Ahead, Cause, Commit, CommitError, Expect, Seq};

/// How long a record lasts. A repeat is promised ten minutes, and may take a while to arrive.
pub const LIFE: Duration = Duration::from_secs(11 * 60);
/// The most bytes in a key.
pub const KEY_BYTES: usize = 255;
/// The length of a record's digest.
pub const DIGEST_DIGITS: usize = 16;
/// The most in a fate.
pub const FATE_BYTES: usize = 1 + AHEAD_DIGITS;
/// The length of [`spell_ahead`].
pub const AHEAD_DIGITS: usize = 30;
/// What the fate of a saved commit begins with. Its [`spell_ahead`] follows.
pub const SAVED: &str = "+";

/// What a record ends with if every node makes stubs for the letters of its commit, as from level 6 on.
pub const HAS_STUBS: &str = "!";

/// A record that a restore has brought back has this before its fate, and then its `seq` in 20 digits.
const AT_SEQ: &str = "=";
/// In place of a fate: it was saved, and a load may have taken it back.
const IN_DOUBT: &str = "?";
const LOADED_OVER: &str = "it was saved, but an earlier dump has since been loaded over its group: read \
                           the data, and if it is gone, send it under a new key, without the \
                           letters that had arrived";

const DECIDED: &str = "its idempotency key was decided at ";
const REUSED: &str = "this idempotency key was used for another commit of the group: give each \
                      commit a new one";

/// How the commit under a key has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It was saved, with the record's version as its `seq`.
    Saved(Seq, Ahead),
    /// The condition at this place failed.
    Condition(usize),
    /// The operation at this place did.
    Op(usize),
    /// It had a conflict that names no key.
    Conflict,
    /// A legal hold refused it.
    Held,
    /// It was invalid, perhaps only by what its group had then.
    Invalid,
}

impl Commit {
    /// Whether it has an [`Expect::Once`].
    pub fn is_keyed(&self) -> bool {
        self.conditions.iter().any(|it| matches!(it.expect, Expect::Once(_)))
    }
}

/// A store's verdict on a commit with this [`Expect::Once`], whose key may have a `record` at some version.
pub fn judge(once: &[u8], record: Option<(&[u8], Seq)>) -> Result<(), CommitError> {
    let (digest, flaw) = once.split_at(DIGEST_DIGITS.min(once.len()));
    match record {
        Some((record, version)) => Err(verdict(digest, record, version)),
        None if flaw.is_empty() => Ok(()),
        None => Err(CommitError::Invalid(String::from_utf8_lossy(flaw).into())),
    }
}

fn verdict(digest: &[u8], record: &[u8], version: Seq) -> CommitError {
    let Some(fate) = record.strip_prefix(digest) else {
        return CommitError::Invalid(REUSED.into());
    };
    let fate = fate.strip_suffix(HAS_STUBS.as_bytes()).unwrap_or(fate).escape_ascii().to_string();
    match fate.strip_prefix(AT_SEQ).and_then(|it| it.split_at_checked(20)) {
        Some((seq, fate)) => CommitError::Conflict(format!("{DECIDED}{seq}: {fate}")),
        // Its caller is told *unknown*, as of any refusal.
        None if fate == IN_DOUBT => CommitError::Refused(Cause::Forgotten, LOADED_OVER.into()),
        None => CommitError::Conflict(format!("{DECIDED}{version}: {fate}")),
    }
}

/// The `record` at `version` in a form that any version may have, if its commit was saved.
pub fn with_its_seq(record: &[u8], version: Seq) -> Option<Vec<u8>> {
    let (digest, fate) = record.split_at_checked(DIGEST_DIGITS)?;
    let seq = format!("{AT_SEQ}{version:020}");
    let is_saved = fate.starts_with(SAVED.as_bytes());
    let spelled = is_saved.then(|| [digest, seq.as_bytes(), fate].concat());
    spelled.or_else(|| fate.starts_with(AT_SEQ.as_bytes()).then(|| record.into()))
}

/// What `record` becomes if its commit may have been taken back.
pub fn in_doubt(record: &[u8]) -> Vec<u8> {
    let end = if has_stubs(record) { HAS_STUBS } else { "" };
    [&record[..DIGEST_DIGITS.min(record.len())], IN_DOUBT.as_bytes(), end.as_bytes()].concat()
}

/// Whether a replay of the commit of `record` would be known by its letters' receivers.
pub fn has_stubs(record: &[u8]) -> bool {
    record.ends_with(HAS_STUBS.as_bytes())
}

/// `ahead`, in a fixed number of digits.
pub fn spell_ahead(ahead: Ahead) -> String {
    let (op, number) = match ahead {
        Ahead::None => (0, 0),
        Ahead::Unknown => (1, 0),
        Ahead::One { op, number } => (op, number),
    };
    format!("{op:010}{number:020}")
}

impl Fate {
    /// The one that [`judge`] gives, if `error` is such a one.
    pub fn in_verdict(error: &CommitError) -> Option<Self> {
        let CommitError::Conflict(message) = error else { return None };
        let (version, fate) = message.strip_prefix(DECIDED)?.split_once(": ")?;
        let Some(ahead) = fate.strip_prefix(SAVED) else {
            let place = |word| fate.strip_prefix(word)?.parse().ok();
            let named = place("if ").map(Self::Condition).or(place("op ").map(Self::Op));
            let plain = [Self::Held, Self::Invalid].into_iter().find(|it| it.spell() == fate);
            return Some(named.or(plain).unwrap_or(Self::Conflict));
        };
        let ahead = match (ahead.get(..10)?.parse().ok()?, ahead.get(10..)?.parse().ok()?) {
            (0, 0) => Ahead::None,
            (_, 0) => Ahead::Unknown,
            (op, number) => Ahead::One { op, number },
        };
        Some(Self::Saved(version.parse().ok()?, ahead))
    }

    /// As a record has it.
    pub fn spell(self) -> String {
        match self {
            Self::Saved(_, ahead) => format!("{SAVED}{}", spell_ahead(ahead)),
            Self::Condition(at) => format!("if {at}"),
            Self::Op(at) => format!("op {at}"),
            Self::Conflict => "conflict".into(),
            Self::Held => "held".into(),
            Self::Invalid => "invalid".into(),
        }
    }
}

#[test]
fn each_fate_survives_its_record() {
    let aheads = [Ahead::None, Ahead::Unknown, Ahead::One { op: 0, number: u64::MAX }];
    let failures =
        [Fate::Condition(0), Fate::Op(99_999), Fate::Conflict, Fate::Held, Fate::Invalid];
    for fate in aheads.map(|it| Fate::Saved(7, it)).into_iter().chain(failures) {
        let record = format!("digest{}", fate.spell());
        assert_eq!(Fate::in_verdict(&verdict(b"digest", record.as_bytes(), 7)), Some(fate));
        assert_eq!(verdict(b"other!", record.as_bytes(), 7).kind(), "invalid");
    }
}
