//! Results as JSON.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use shardroot_client::{Conflict, Error, Place};
use shardroot_store::observer::Status;
use shardroot_store::{Answer, Appends, CommitError, Head, Item, Outcome, Reads, Receipt, Seq};

/// Bytes under a name: `"key":"text"` when they are UTF-8, and otherwise `"key_base64":"…"`. Put it
/// in a struct with `#[serde(flatten)]`.
pub enum Field<'a> {
    /// `key`
    Key(&'a [u8]),
    /// `value`
    Value(&'a [u8]),
    /// `start`
    Start(&'a [u8]),
    /// `end`
    End(&'a [u8]),
    /// `first`
    First(&'a [u8]),
    /// `last`
    Last(&'a [u8]),
    /// `keys`
    Keys(&'a [u8]),
    /// `cursor`
    Cursor(&'a [u8]),
    /// `group`
    Group(&'a [u8]),
    /// `lane`
    Lane(&'a [u8]),
}

/// `seq` and `root`, and for an observer `stale` and its `reason`.
#[derive(Serialize)]
pub struct HeadLine {
    seq: Seq,
    root: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    stale: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

/// The result of one request.
#[derive(Debug)]
pub enum ResultLine {
    /// A saved commit, and its appends.
    Saved(Receipt, Appends),
    /// A get or a scan.
    Answer(Answer),
    /// Several reads at one root.
    Reads(Reads),
    /// Anything else.
    Failed(Failure),
}

/// Why a request has no result.
#[derive(Debug, thiserror::Error)]
#[error("{error}: {message}")]
pub struct Failure {
    /// `conflict`, `refused`, `unknown` or `invalid`.
    pub error: &'static str,
    /// The cause, and the way out.
    pub message: String,
    /// What a conflict is over.
    pub conflict: Option<Box<Conflict>>,
}

/// The answer to a get or a scan.
pub struct AnswerLine<'a>(pub &'a Answer);

/// One entry of a scan or a dump.
pub struct ItemLine<'a>(pub &'a Item);

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        self.add_to(&mut map)?;
        map.end()
    }
}

impl Field<'_> {
    fn add_to<M: SerializeMap>(&self, map: &mut M) -> Result<(), M::Error> {
        let (name, base64_name, bytes) = match *self {
            Field::Key(bytes) => ("key", "key_base64", bytes),
            Field::Value(bytes) => ("value", "value_base64", bytes),
            Field::Start(bytes) => ("start", "start_base64", bytes),
            Field::End(bytes) => ("end", "end_base64", bytes),
            Field::First(bytes) => ("first", "first_base64", bytes),
            Field::Last(bytes) => ("last", "last_base64", bytes),
            Field::Keys(bytes) => ("keys", "keys_base64", bytes),
            Field::Cursor(bytes) => ("cursor", "cursor_base64", bytes),
            Field::Group(bytes) => ("group", "group_base64", bytes),
            Field::Lane(bytes) => ("lane", "lane_base64", bytes),
        };
        match str::from_utf8(bytes) {
            Ok(text) => map.serialize_entry(name, text),
            Err(_) => map.serialize_entry(base64_name, &BASE64_STANDARD.encode(bytes)),
        }
    }
}

impl Serialize for ItemLine<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        Field::Key(&self.0.key).add_to(&mut map)?;
        Field::Value(&self.0.value).add_to(&mut map)?;
        map.serialize_entry("version", &self.0.version)?;
        map.end()
    }
}

impl Serialize for AnswerLine<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        match self.0 {
            Answer::Value(None) => map.serialize_entry("value", &())?,
            Answer::Value(Some(found)) => {
                Field::Value(&found.value).add_to(&mut map)?;
                map.serialize_entry("version", &found.version)?;
            }
            Answer::Page(page) => {
                let entries: Vec<_> = page.entries.iter().map(ItemLine).collect();
                map.serialize_entry("entries", &entries)?;
                if let Some(cursor) = &page.cursor {
                    Field::Cursor(cursor).add_to(&mut map)?;
                }
            }
        }
        map.end()
    }
}

impl Serialize for Failure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("error", self.error)?;
        map.serialize_entry("message", &self.message)?;
        if let Some(conflict) = &self.conflict {
            match &conflict.place {
                Place::Shard(shard) => map.serialize_entry("shard", shard)?,
                Place::Lane(lane) => Field::Lane(lane).add_to(&mut map)?,
            }
            Field::Key(&conflict.key).add_to(&mut map)?;
        }
        map.end()
    }
}

impl Serialize for ResultLine {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let start = |serializer: S, seq: Seq, root: String| {
            let mut map = serializer.serialize_map(None)?;
            map.serialize_entry("seq", &seq)?;
            map.serialize_entry("root", &root).map(|()| map)
        };
        match self {
            Self::Answer(answer) => AnswerLine(answer).serialize(serializer),
            Self::Failed(failure) => failure.serialize(serializer),
            Self::Saved(receipt, appends) => {
                let mut map = start(serializer, receipt.seq, receipt.root.to_string())?;
                map.serialize_entry("root_seq", &receipt.root_seq)?;
                match appends.keys(receipt) {
                    None => map.serialize_entry("appended", &())?,
                    Some(keys) if keys.is_empty() => {}
                    Some(keys) => match keys.iter().map(|key| str::from_utf8(key)).collect() {
                        Ok::<Vec<_>, _>(texts) => map.serialize_entry("appended", &texts)?,
                        Err(_) => {
                            let spelled = keys.iter().map(|key| BASE64_STANDARD.encode(key));
                            map.serialize_entry("appended_base64", &Vec::from_iter(spelled))?
                        }
                    },
                }
                map.end()
            }
            Self::Reads(Reads { head, answers }) => {
                let mut map = start(serializer, head.seq, head.root.to_string())?;
                map.serialize_entry(
                    "results",
                    &answers.iter().map(AnswerLine).collect::<Vec<_>>(),
                )?;
                map.end()
            }
        }
    }
}

impl ResultLine {
    /// That of a commit with these `appends`.
    pub fn of_commit(outcome: Outcome, appends: Appends) -> Self {
        outcome.map_or_else(|error| Self::Failed(error.into()), |it| Self::Saved(it, appends))
    }
}

/// About the memory that `found` holds. It is never less than its keys and values.
pub fn size_of_reads(found: &Reads) -> usize {
    let item = |item: &Item| size_of::<Item>() + item.key.len() + item.value.len();
    let answer = |answer: &Answer| match answer {
        Answer::Value(found) => found.as_ref().map_or(0, |found| found.value.len()),
        Answer::Page(page) => page.entries.iter().map(item).sum(),
    };
    found.answers.iter().map(|it| size_of::<Answer>() + answer(it)).sum()
}

impl Failure {
    /// One of the kind `error`.
    pub fn new(error: &'static str, message: impl Into<String>) -> Self {
        Self { error, message: message.into(), conflict: None }
    }
}

/// A read that fails for any reason but its own shape is `refused`: it changed nothing.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid(message) => Self::new("invalid", message),
            other => Self::new("refused", other.to_string()),
        }
    }
}

impl From<CommitError> for Failure {
    fn from(error: CommitError) -> Self {
        Self {
            conflict: error.conflict().map(Box::new),
            ..Self::new(error.kind(), error.to_string())
        }
    }
}

impl HeadLine {
    /// A root that a writer or a node gave.
    pub fn new(head: Head) -> Self {
        Self { seq: head.seq, root: head.root.to_string(), stale: None, reason: None }
    }

    /// A root that an observer saw, with the reason if it is stale.
    pub fn observed(head: Head, stale: Option<String>) -> Self {
        Self { stale: Some(stale.is_some()), reason: stale, ..Self::new(head) }
    }
}

impl From<Status> for HeadLine {
    fn from(status: Status) -> Self {
        Self::observed(status.head, status.stale.map(|stale| stale.name().into()))
    }
}
