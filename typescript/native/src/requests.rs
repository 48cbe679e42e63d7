//! Requests, from the checked objects of `src/requests.ts`.

use std::time::{Duration, UNIX_EPOCH};

use napi::bindgen_prelude::*;
use napi_derive::napi;
use shardroot_client::hosted::Request;
use shardroot_client::{Commit, Condition, Expect, Op, Read, Scan};

use crate::data::{Data, Exact};

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Asked {
    Commit { ops: Vec<Write>, conditions: Vec<Test>, skip_unchanged: bool, id: Option<Identity> },
    Get { shard: u32, key: Data },
    Scan { range: Range },
    Read { reads: Vec<OneRead> },
    SeqAt { micros: Exact, now_micros: Exact },
    SeqOlderThan { micros: Exact },
    Info,
    Partitions,
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Write {
    Put { shard: u32, key: Data, value: Data },
    Delete { shard: u32, key: Data },
    DeleteRange { shard: u32, start: Data, end: Option<Data>, before_seq: Option<Exact> },
    Add { shard: u32, key: Data, by: BigInt },
    Append { shard: u32, prefix: Data, value: Data },
    SetRetention { pattern: Data, micros: Option<Exact> },
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Test {
    Absent { shard: u32, key: Data },
    Present { shard: u32, key: Data },
    Version { shard: u32, key: Data, version: Exact },
    Value { shard: u32, key: Data, value: Data },
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum OneRead {
    Get { shard: u32, key: Data },
    Scan { range: Range },
}

#[napi(object, object_to_js = false)]
pub struct Range {
    pub shard: u32,
    pub prefix: Option<Data>,
    pub start: Option<Data>,
    pub end: Option<Data>,
    pub reverse: bool,
    pub limit: Option<Exact>,
    pub cursor: Option<Data>,
}

#[napi(object)]
pub struct Identity {
    pub client: Data,
    pub number: Exact,
    pub since: Option<Exact>,
    pub born: Option<Exact>,
}

impl From<Asked> for Request {
    fn from(asked: Asked) -> Self {
        let span = |Exact(micros)| Duration::from_micros(micros);
        match asked {
            Asked::Commit { ops, conditions, skip_unchanged, id } => Self::Commit(Commit {
                id: id.map(Into::into),
                conditions: all(conditions),
                ops: all(ops),
                skip_unchanged,
                group: None,
            }),
            Asked::Get { shard, key } => Self::Get(shard, key.0),
            Asked::Scan { range } => Self::Scan(range.into()),
            Asked::Read { reads } => Self::Read(all(reads)),
            Asked::SeqAt { micros, now_micros } => {
                Self::SeqAt(micros.0, UNIX_EPOCH + span(now_micros))
            }
            Asked::SeqOlderThan { micros } => Self::SeqOlderThan(span(micros)),
            Asked::Info => Self::Leader,
            Asked::Partitions => Self::Partitions,
        }
    }
}

impl From<Write> for Op {
    fn from(write: Write) -> Self {
        match write {
            Write::Put { shard, key, value } => Self::Put { shard, key: key.0, value: value.0 },
            Write::Delete { shard, key } => Self::Delete { shard, key: key.0 },
            Write::DeleteRange { shard, start, end, before_seq } => {
                let (end, before_seq) = (end.map(|it| it.0), before_seq.map(|it| it.0));
                Self::DeleteRange { shard, start: start.0, end, before_seq }
            }
            Write::Add { shard, key, by } => {
                Self::Add { shard, key: key.0, by: by.get_i128().0 as i64 }
            }
            Write::Append { shard, prefix, value } => {
                Self::Append { shard, prefix: prefix.0, value: value.0 }
            }
            Write::SetRetention { pattern, micros } => {
                let after = micros.map(|it| Duration::from_micros(it.0));
                Self::SetRetention { pattern: pattern.0, after }
            }
        }
    }
}

impl From<Test> for Condition {
    fn from(test: Test) -> Self {
        let (shard, Data(key), expect) = match test {
            Test::Absent { shard, key } => (shard, key, Expect::Absent),
            Test::Present { shard, key } => (shard, key, Expect::Present),
            Test::Version { shard, key, version } => (shard, key, Expect::Version(version.0)),
            Test::Value { shard, key, value } => (shard, key, Expect::Value(value.0)),
        };
        Self { shard, key, expect }
    }
}

impl From<OneRead> for Read {
    fn from(read: OneRead) -> Self {
        match read {
            OneRead::Get { shard, key } => Self::Get { shard, key: key.0 },
            OneRead::Scan { range } => Self::Scan(range.into()),
        }
    }
}

impl From<Range> for Scan {
    fn from(Range { shard, prefix, start, end, reverse, limit, cursor }: Range) -> Self {
        let (start, end) = (start.map(|it| it.0).unwrap_or_default(), end.map(|it| it.0));
        let keys =
            prefix.map_or(Self { start, end, ..Self::all(shard) }, |it| Self::prefix(shard, it.0));
        let scan = Self { reverse, limit: limit.map_or(usize::MAX, |it| it.0 as usize), ..keys };
        cursor.into_iter().fold(scan, |scan, cursor| scan.resume(cursor.0))
    }
}

impl From<Identity> for shardroot_client::Identity {
    fn from(Identity { client, number, since, born }: Identity) -> Self {
        let (since, born) = (since.map(|it| it.0), born.map(|it| it.0));
        Self { since, born, ..Self::new(client.0, number.0) }
    }
}

pub fn all<T, U: From<T>>(list: Vec<T>) -> Vec<U> {
    list.into_iter().map(U::from).collect()
}
