//! Keeps each group's own retention rules within the limits.
//!
//! Such a rule is a key `COPY/GROUP!rHASH`. Each change of one follows an `add` to that key, of its pattern's
//! length, or of minus that if it is to go. That `add` is resolved to the group's tally, `COPY/GROUP!t`.

use crate::{CommitError, limits};

/// How many rules a group has set, and the bytes of their patterns.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    count: usize,
    bytes: usize,
}

impl Tally {
    /// Its key, if `key` of a pooled store is a rule's. No caller's key has just one `/`.
    pub fn key_for(key: &[u8]) -> Option<Vec<u8>> {
        let (group, rest) = key.split_at(key.iter().position(|it| *it == b'!')?);
        let is_rule = rest.starts_with(b"!r") && key.split(|it| *it == b'/').count() == 2;
        is_rule.then(|| [group, b"!t"].concat())
    }

    pub fn parse(value: &[u8]) -> Option<Self> {
        let (count, bytes) = str::from_utf8(value).ok()?.split_once(' ')?;
        Some(Self { count: count.parse().ok()?, bytes: bytes.parse().ok()? })
    }

    /// An empty one has none, so that the group's name can go.
    pub fn value(self) -> Option<String> {
        (self.count > 0).then(|| format!("{} {}", self.count, self.bytes))
    }

    /// Takes in an `add` to a rule that `exists` or not. Release 0.4.0 did not count the rules that it set.
    pub fn after(self, by: i64, exists: bool) -> Result<Self, CommitError> {
        let (Self { count, bytes }, length) = (self, by.unsigned_abs() as usize);
        match (exists, by > 0) {
            (false, true) if count >= limits::RULES || bytes + length > limits::RULE_BYTES => {
                Err(too_many(count + 1, bytes + length))
            }
            (false, true) => Ok(Self { count: count + 1, bytes: bytes + length }),
            (true, false) => {
                Ok(Self { count: count.saturating_sub(1), bytes: bytes.saturating_sub(length) })
            }
            _ => Ok(self),
        }
    }
}

pub(super) fn too_many(count: usize, bytes: usize) -> CommitError {
    CommitError::Invalid(format!(
        "too many retention rules: {count} with {bytes} bytes of patterns, and the limits \
         are {} and {}; cover many conversations with one pattern, as in c/*/m/",
        limits::RULES,
        limits::RULE_BYTES
    ))
}
