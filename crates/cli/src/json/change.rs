//! A feed's commits as JSON.

use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use shardroot_store::observer::Change;
use shardroot_store::{Op, Seq, ShardId};

use super::Field;
use crate::args::Span;

/// An operation as `apply` takes it.
#[derive(Serialize)]
pub struct OpLine<'a> {
    op: &'static str,
    #[serde(flatten)]
    place: Where<'a>,
    #[serde(flatten)]
    first: Field<'a>,
    #[serde(flatten)]
    second: Option<Field<'a>>,
    /// `"end":null`, for a range that runs to the shard's end.
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<()>,
    #[serde(skip_serializing_if = "Option::is_none")]
    before_seq: Option<Seq>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<Seq>,
    /// A rule's age, or `null` where it is removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    of_shard: Option<ShardId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age: Option<String>,
    /// It is a delete that a timer has made.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    expired: bool,
}

/// What an operation applies to.
#[derive(Serialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "they are as they are printed")]
pub enum Where<'a> {
    Shard { shard: ShardId },
    Lane(Field<'a>),
    AllLanes { lane: () },
}

/// The date of `change`.
pub fn time_of(change: &Change) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(change.wall_micros))
        .to_string()
}

impl<'a> OpLine<'a> {
    /// Says whether a timer has made it.
    pub fn by_timer(self, expired: bool) -> Self {
        Self { expired, ..self }
    }

    /// One that a feed gave.
    pub fn new(op: &'a Op, place: Where<'a>) -> Self {
        let line = |name, first, second| OpLine {
            op: name,
            place,
            first,
            second,
            end: None,
            before_seq: None,
            version: None,
            after: None,
            of_shard: None,
            age: None,
            expired: false,
        };
        match op {
            Op::Put { key, value, .. } => line("put", Field::Key(key), Some(Field::Value(value))),
            Op::PutAt { key, value, version, .. } => OpLine {
                version: Some(*version),
                ..line("put_at", Field::Key(key), Some(Field::Value(value)))
            },
            Op::Delete { key, .. } => line("delete", Field::Key(key), None),
            Op::DeleteRange { start, end, before_seq, .. } => {
                let bound = end.as_deref().map(Field::End);
                let range = line("delete_range", Field::Start(start), bound);
                OpLine { end: end.is_none().then_some(()), before_seq: *before_seq, ..range }
            }
            Op::Expire { pattern, before_seq, .. } => OpLine {
                before_seq: Some(*before_seq),
                ..line("expire", Field::Keys(pattern), None)
            },
            Op::SetRetention { pattern, after } => {
                let after = Some(after.map(|after| Span(after).to_string()));
                OpLine { after, ..line("set_retention", Field::Keys(pattern), None) }
            }
            Op::Backdate { of_shard, first, last, age } => {
                let (of_shard, age) = (Some(*of_shard), Some(Span(*age).to_string()));
                OpLine {
                    of_shard,
                    age,
                    ..line("backdate", Field::First(first), Some(Field::Last(last)))
                }
            }
            Op::Add { .. } | Op::Append { .. } | Op::DeleteAfter { .. } | Op::PutWith { .. } => {
                unreachable!("these are logged as puts")
            }
        }
    }
}
