//! Requests, from the checked objects of `src/requests.ts`.

use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use napi::bindgen_prelude::*;
use napi_derive::napi;
use shardroot_client::hosted::{Places, Query, Request};
use shardroot_client::{Commit, Condition, Expect, Op, Piece, Read, Scan};

use crate::data::{Data, Exact, Where};

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Asked {
    Commit {
        ops: Vec<Write>,
        conditions: Vec<Test>,
        skip_unchanged: bool,
        id: Option<Identity>,
        letters: Option<Vec<Letter>>,
        /// Only a transaction's has it.
        tried: Option<Tried>,
    },
    Entries {
        range: Range,
    },
    Names {
        prefix: Data,
        cursor: Data,
    },
    Get {
        shard: Where,
        key: Data,
    },
    Scan {
        range: Range,
    },
    Read {
        reads: Vec<OneRead>,
    },
    SeqAt {
        micros: Exact,
        now_micros: Exact,
    },
    SeqOlderThan {
        micros: Exact,
    },
    Identity {
        client: Data,
        number: Exact,
    },
    Erase,
    Info,
    Partitions,
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Write {
    Put { shard: Where, key: Data, value: Data },
    Joined { shard: Where, key: Vec<Joined>, value: Vec<Joined> },
    Expiry { micros: Exact },
    DeletePrefix { shard: Where, prefix: Data },
    Delete { shard: Where, key: Data },
    DeleteAfter { shard: Where, key: Data, is_appended: bool, micros: Exact },
    DeleteRange { shard: Where, start: Data, end: Option<Data>, before_seq: Option<Exact> },
    Add { shard: Where, key: Data, by: BigInt },
    Append { shard: Where, prefix: Data, value: Data },
    SetRetention { pattern: Data, micros: Option<Exact> },
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Test {
    Absent { shard: Where, key: Data },
    Present { shard: Where, key: Data },
    Version { shard: Where, key: Data, version: Exact },
    Value { shard: Where, key: Data, value: Data },
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum OneRead {
    Get { shard: Where, key: Data },
    Scan { range: Range },
}

#[napi(object, object_to_js = false)]
pub struct Range {
    pub shard: Where,
    pub prefix: Option<Data>,
    pub start: Option<Data>,
    pub end: Option<Data>,
    pub reverse: bool,
    pub limit: Option<Exact>,
    pub cursor: Option<Data>,
}

#[napi(object, object_to_js = false)]
pub struct Letter {
    pub group: Data,
    pub ops: Vec<Write>,
}

#[napi(object_to_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Joined {
    Bytes { bytes: Data },
    KeyOf { op: u32 },
    NumberOf { op: u32 },
}

#[napi(object, object_to_js = false)]
pub struct Tried {
    pub reads: u32,
    pub micros: Exact,
}

#[napi(object)]
pub struct Identity {
    pub client: Data,
    pub number: Exact,
    pub since: Option<Exact>,
    pub born: Option<Exact>,
    pub home: Option<String>,
}

pub fn request(asked: Asked, places: &mut Places) -> Request {
    let span = |Exact(micros)| Duration::from_micros(micros);
    match asked {
        Asked::Commit { ops, conditions, skip_unchanged, id, letters, tried } => {
            let commit = Commit {
                id: id.map(Into::into),
                conditions: conditions.into_iter().map(|it| condition(it, places)).collect(),
                ops: all_ops(ops, places),
                skip_unchanged,
                letters: letters.into_iter().flatten().map(|it| letter(it, places)).collect(),
                group: None,
            };
            let Some(Tried { reads, micros }) = tried else { return Request::Commit(commit) };
            Request::Conclude(commit, reads as usize, span(micros))
        }
        Asked::Entries { range } => Request::Query(Query::Entries(scan(range, places))),
        Asked::Names { prefix, cursor } => Request::Query(Query::Names(prefix.0, cursor.0)),
        Asked::Get { shard, key } => Request::Query(Query::Get(places.number(shard.0), key.0)),
        Asked::Scan { range } => Request::Query(Query::Scan(scan(range, places))),
        Asked::Read { reads } => {
            Request::Query(Query::Read(reads.into_iter().map(|it| read(it, places)).collect()))
        }
        Asked::SeqAt { micros, now_micros } => {
            Request::SeqAt(micros.0, UNIX_EPOCH + span(now_micros))
        }
        Asked::SeqOlderThan { micros } => Request::SeqOlderThan(span(micros)),
        Asked::Identity { client, number } => Request::Identity(client.0, number.0),
        Asked::Erase => Request::Erase,
        Asked::Info => Request::Leader,
        Asked::Partitions => Request::Partitions,
    }
}

fn letter(Letter { group, ops }: Letter, places: &mut Places) -> shardroot_client::Letter {
    let Ok(letter) = places.letter::<Infallible>(group.0, |theirs| Ok(all_ops(ops, theirs)));
    letter
}

fn all_ops(writes: Vec<Write>, places: &mut Places) -> Vec<Op> {
    let mut ops = Vec::with_capacity(writes.len());
    writes.into_iter().for_each(|write| ops.push(op(write, &ops, places)));
    ops
}

fn pieces(all: Vec<Joined>) -> Vec<Piece> {
    let piece = |it| match it {
        Joined::Bytes { bytes } => Piece::Bytes(bytes.0),
        Joined::KeyOf { op } => Piece::KeyOf(op),
        Joined::NumberOf { op } => Piece::NumberOf(op),
    };
    all.into_iter().map(piece).collect()
}

fn op(write: Write, earlier: &[Op], places: &mut Places) -> Op {
    let mut at = |Where(place)| places.number(place);
    match write {
        Write::Put { shard, key, value } => {
            Op::Put { shard: at(shard), key: key.0, value: value.0 }
        }
        Write::Joined { shard, key, value } => {
            let shard = at(shard);
            places.joined(shard, [&pieces(key), &pieces(value)], earlier)
        }
        Write::Expiry { micros } => places.expiry(Duration::from_micros(micros.0), earlier),
        Write::DeletePrefix { shard, prefix } => Op::delete_prefix(at(shard), prefix.0),
        Write::Delete { shard, key } => Op::Delete { shard: at(shard), key: key.0 },
        Write::DeleteAfter { shard, key, is_appended, micros } => {
            let after = Duration::from_micros(micros.0);
            Op::DeleteAfter { shard: at(shard), key: key.0, is_appended, after }
        }
        Write::DeleteRange { shard, start, end, before_seq } => {
            let (end, before_seq) = (end.map(|it| it.0), before_seq.map(|it| it.0));
            Op::DeleteRange { shard: at(shard), start: start.0, end, before_seq }
        }
        Write::Add { shard, key, by } => {
            Op::Add { shard: at(shard), key: key.0, by: by.get_i128().0 as i64 }
        }
        Write::Append { shard, prefix, value } => {
            Op::Append { shard: at(shard), prefix: prefix.0, value: value.0 }
        }
        Write::SetRetention { pattern, micros } => {
            let after = micros.map(|it| Duration::from_micros(it.0));
            Op::SetRetention { pattern: pattern.0, after }
        }
    }
}

fn condition(test: Test, places: &mut Places) -> Condition {
    let (Where(place), Data(key), expect) = match test {
        Test::Absent { shard, key } => (shard, key, Expect::Absent),
        Test::Present { shard, key } => (shard, key, Expect::Present),
        Test::Version { shard, key, version } => (shard, key, Expect::Version(version.0)),
        Test::Value { shard, key, value } => (shard, key, Expect::Value(value.0)),
    };
    Condition { shard: places.number(place), key, expect }
}

fn read(read: OneRead, places: &mut Places) -> Read {
    match read {
        OneRead::Get { shard, key } => Read::Get { shard: places.number(shard.0), key: key.0 },
        OneRead::Scan { range } => Read::Scan(scan(range, places)),
    }
}

fn scan(range: Range, places: &mut Places) -> Scan {
    let Range { shard, prefix, start, end, reverse, limit, cursor } = range;
    let (shard, start) = (places.number(shard.0), start.map(|it| it.0).unwrap_or_default());
    let between = Scan { start, end: end.map(|it| it.0), ..Scan::all(shard) };
    let keys = prefix.map_or(between, |it| Scan::prefix(shard, it.0));
    let scan = Scan { reverse, limit: limit.map_or(usize::MAX, |it| it.0 as usize), ..keys };
    cursor.into_iter().fold(scan, |scan, cursor| scan.resume(cursor.0))
}

impl From<Identity> for shardroot_client::Identity {
    fn from(Identity { client, number, since, born, home }: Identity) -> Self {
        let (since, born) = (since.map(|it| it.0), born.map(|it| it.0));
        Self { since, born, home: home.map(Into::into), ..Self::new(client.0, number.0) }
    }
}
