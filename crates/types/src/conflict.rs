//! The key that a conflict is over.
//!
//! It travels in the conflict's message, which every release spells alike and keeps with its verdicts:
//! `key "K" of shard N WHAT`. A client spells it again in its caller's terms, with `lane "L"` in a group.
//! If a store has cut the key short and names no condition, `WHAT` ends with a hash of the whole key.

use std::fmt;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{CommitError, ShardId};

/// A store quotes so much of a key, since it keeps thousands of verdicts, each with its message.
const QUOTED: usize = 128;
const HASHED: &str = "; the whole key has hash ";

/// The key on which a condition, an `add` or an `append` failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// Where it is.
    pub place: Place,
    /// The key.
    pub key: Bytes,
    /// Whether `key` is only its start. A store cuts a long one short, and a client mends that.
    pub is_cut: bool,
    /// What is wrong with it, in words.
    pub what: String,
}

/// A shard, or a group's lane.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Place {
    Shard(ShardId),
    Lane(Bytes),
}

impl CommitError {
    /// If it is a conflict, the key that it is over, when that is known.
    pub fn conflict(&self) -> Option<Conflict> {
        let Self::Conflict(message) = self else { return None };
        Conflict::parse(message).filter(|it| !it.is_cut)
    }
}

impl Conflict {
    /// As a store words it.
    pub fn in_store(shard: ShardId, whole: &[u8], what: String) -> Self {
        let key = Bytes::copy_from_slice(&whole[..whole.len().min(QUOTED)]);
        let mut it = Self { place: Place::Shard(shard), key, is_cut: whole.len() > QUOTED, what };
        if it.is_cut && it.condition().is_none() {
            it.what += &format!("{HASHED}{:x}", xxh3_64(whole));
        }
        it
    }

    /// Takes the hash out of `what`, and gives a test of whether a stored key has it. None does if there
    /// is no hash, as from release 0.6.0.
    pub fn take_hash(&mut self) -> impl Fn(&[u8]) -> bool + use<> {
        let at = self.what.rfind(HASHED);
        let hash = at.and_then(|at| crate::stored::hex(&self.what.as_bytes()[at + HASHED.len()..]));
        self.what.truncate(at.unwrap_or(self.what.len()));
        move |key| hash.is_some_and(|hash| hash == xxh3_64(key))
    }

    /// Undoes its `Display`.
    pub fn parse(message: &str) -> Option<Self> {
        let (key, rest) = unquote(message.strip_prefix("key ")?)?;
        let (is_cut, rest) = rest.strip_prefix("...").map_or((false, rest), |rest| (true, rest));
        let (place, what) = match rest.strip_prefix(" of lane ") {
            Some(rest) => {
                unquote(rest).map(|(lane, rest)| (Place::Lane(lane), rest.trim_start()))?
            }
            None => {
                let (shard, what) = rest.strip_prefix(" of shard ")?.split_once(' ')?;
                (Place::Shard(shard.parse().ok()?), what)
            }
        };
        Some(Self { place, key, is_cut, what: what.into() })
    }

    /// Which of the commit's conditions failed, from 0, if one did.
    pub fn condition(&self) -> Option<usize> {
        self.what.split_once(", and condition ")?.1.split(' ').next()?.parse().ok()
    }
}

impl fmt::Display for Conflict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "key \"{}\"{}", self.key.escape_ascii(), if self.is_cut { "..." } else { "" })?;
        match &self.place {
            Place::Shard(shard) => write!(out, " of shard {shard} {}", self.what),
            Place::Lane(lane) => write!(out, " of lane \"{}\" {}", lane.escape_ascii(), self.what),
        }
    }
}

/// The bytes that `text` begins with, in quotes and as `escape_ascii` spells them, and what follows.
fn unquote(text: &str) -> Option<(Bytes, &str)> {
    let (mut rest, mut bytes) = (text.strip_prefix('"')?.as_bytes(), Vec::new());
    loop {
        bytes.push(match *rest.split_off_first()? {
            b'"' => return Some((bytes.into(), &text[text.len() - rest.len()..])),
            b'\\' => match *rest.split_off_first()? {
                b'x' => crate::stored::hex(rest.split_off(..2)?)? as u8,
                b't' => b'\t',
                b'r' => b'\r',
                b'n' => b'\n',
                byte => byte,
            },
            byte => byte,
        });
    }
}

#[test]
fn any_key_and_lane_survive_the_message() {
    let odd = Bytes::from_iter((0..=255).chain(*b"\" of shard 1 , and condition 9 \\"));
    for place in [Place::Shard(7), Place::Lane(odd.clone()), Place::Lane(Bytes::new())] {
        let what = "is absent, and condition 12 wants it present".into();
        let conflict = Conflict { place, key: odd.clone(), is_cut: false, what };
        assert_eq!(conflict.condition(), Some(12));
        assert_eq!(CommitError::Conflict(conflict.to_string()).conflict(), Some(conflict));
    }
}
