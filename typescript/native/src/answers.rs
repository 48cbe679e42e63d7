//! Answers, as the types of `src/results.ts`.

use napi::bindgen_prelude::*;
use napi_derive::napi;
use shardroot_client as client;
use shardroot_client::hosted::{Fault, Reply};

use crate::data::{Data, Exact};
use crate::requests::Identity;
use crate::update::Update;

type Found = Either3<Versioned, Page, Null>;
type Value = Either13<
    Receipt,
    Found,
    Reads,
    Exact,
    Info,
    Vec<u32>,
    Changes,
    Events,
    Identity,
    f64,
    Entries,
    Names,
    Updates,
>;

#[napi(object, object_from_js = false)]
pub struct Letter {
    pub tag: i64,
    pub value: Option<Value>,
    pub failure: Option<Failure>,
}

#[napi(object, object_from_js = false)]
pub struct Failure {
    pub kind: &'static str,
    pub message: String,
    pub reason: Option<String>,
    pub identity: Option<Identity>,
    pub shard: Option<u32>,
    pub lane: Option<Data>,
    pub key: Option<Data>,
}

#[napi(object, object_from_js = false)]
pub struct Receipt {
    pub seq: Exact,
    pub root: String,
    pub root_seq: Exact,
    pub appended: Option<Vec<Data>>,
}

#[napi(object, object_from_js = false)]
pub struct Head {
    pub seq: Exact,
    pub root: String,
}

#[napi(object, object_from_js = false)]
pub struct Info {
    pub head: Head,
    pub shards: u32,
    pub leader: String,
    pub cursor: String,
    pub fence: Exact,
}

#[napi(object, object_from_js = false)]
pub struct Versioned {
    pub value: Data,
    pub version: Exact,
}

#[napi(object, object_from_js = false)]
pub struct Entry {
    pub key: Data,
    pub value: Data,
    pub version: Exact,
}

/// `src/pages.ts` makes its entries, since each `Buffer` that is made here costs microseconds.
#[napi(object, object_from_js = false)]
pub struct Page {
    pub packed: Data,
    pub cursor: Option<Data>,
}

#[napi(object, object_from_js = false)]
pub struct Entries {
    pub entries: Vec<Entry>,
    pub rest: Option<Rest>,
}

#[napi(object, object_from_js = false)]
pub struct Rest {
    pub start: Data,
    pub end: Option<Data>,
    pub limit: Exact,
}

#[napi(object, object_from_js = false)]
pub struct Names {
    pub names: Vec<Data>,
    pub cursor: Option<Data>,
}

#[napi(object, object_from_js = false)]
pub struct Updates {
    pub updates: Vec<Update>,
    pub cursor: String,
    pub caught_up: bool,
    pub outage: Option<String>,
}

#[napi(object, object_from_js = false)]
pub struct Reads {
    pub head: Head,
    pub results: Vec<Found>,
}

#[napi(object, object_from_js = false)]
pub struct Changes {
    pub changes: Vec<Change>,
    pub cursor: String,
}

#[napi(object, object_from_js = false)]
pub struct Change {
    pub seq: Exact,
    pub time_ms: f64,
    pub ops: Vec<Op>,
}

#[napi(object_from_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Op {
    Put { shard: u32, key: Data, value: Data },
    Delete { shard: u32, key: Data, expired: Option<bool> },
    DeleteRange { shard: u32, start: Data, end: Option<Data>, before_seq: Option<Exact> },
    Expire { shard: u32, pattern: Data, before_seq: Exact },
    SetRetention { pattern: Data, after_ms: Option<f64> },
    Backdate { shard: u32, first: Data, last: Data, age_ms: f64 },
}

#[napi(object, object_from_js = false)]
pub struct Events {
    pub events: Vec<Event>,
    pub cursor: String,
    pub caught_up: bool,
}

#[napi(object_from_js = false, discriminant = "kind", discriminant_case = "camelCase")]
pub enum Event {
    Commit { group: Data, partition: u32, seq: Exact, time_ms: f64, ops: Vec<(Option<Data>, Op)> },
    Expiry { positions: Vec<(i64, i64)>, seq: Exact, time_ms: f64, ops: Vec<Op> },
    Entries { group: Data, lane: Data, entries: Vec<Entry> },
    Reset { positions: Vec<(i64, i64)> },
}

impl Letter {
    pub fn new(tag: i64, answer: std::result::Result<Reply, Fault>) -> Self {
        match answer.and_then(value) {
            Ok(value) => Self { tag, value: Some(value), failure: None },
            Err(fault) => Self { tag, value: None, failure: Some(fault.into()) },
        }
    }
}

fn identity(id: client::Identity) -> Identity {
    let (client, number) = (Data(id.client), Exact(id.number));
    let (since, born) = (id.since.map(Exact), id.born.map(Exact));
    Identity { client, number, since, born, home: id.home.map(Into::into) }
}

fn value(reply: Reply) -> std::result::Result<Value, Fault> {
    Ok(match reply {
        Reply::Receipt(client::Receipt { seq, root, root_seq, .. }, keys) => {
            let appended = keys.map(|all| all.into_iter().map(|it| Data(it.into())).collect());
            Value::A(Receipt {
                seq: Exact(seq),
                root: root.to_string(),
                root_seq: Exact(root_seq),
                appended,
            })
        }
        Reply::Again(pause) => Value::J(pause.as_secs_f64() * 1e3),
        Reply::Entries(items, rest) => Value::K(Entries {
            entries: items.into_iter().map(Entry::from).collect(),
            rest: rest.map(|it| Rest {
                start: Data(it.start),
                end: it.end.map(Data),
                limit: Exact(it.limit as u64),
            }),
        }),
        Reply::Names(names, cursor) => Value::L(Names {
            names: names.into_iter().map(Data).collect(),
            cursor: cursor.map(Data),
        }),
        Reply::Updates(it) => Value::M(Updates {
            updates: it.updates.into_iter().map(Update).collect(),
            cursor: it.cursor.to_string(),
            caught_up: it.has_caught_up,
            outage: it.outage,
        }),
        Reply::Value(value) => Value::B(found(client::Answer::Value(value))),
        Reply::Page(page) => Value::B(found(client::Answer::Page(page))),
        Reply::Reads(client::Reads { head, answers }) => {
            Value::C(Reads { head: head.into(), results: answers.into_iter().map(found).collect() })
        }
        Reply::Seq(seq) => Value::D(Exact(seq)),
        Reply::Leader(it) => Value::E(Info {
            head: it.head.into(),
            shards: it.shards,
            leader: it.addr,
            cursor: it.cursor.to_string(),
            fence: Exact(it.fence),
        }),
        Reply::Identity(id) => Value::I(identity(*id)),
        Reply::Partitions(numbers) => Value::F(numbers),
        Reply::Changes((changes, cursor)) => {
            let changes = changes.into_iter().map(change).collect::<Option<_>>();
            let changes = changes.ok_or_else(Fault::unknown_operation)?;
            Value::G(Changes { changes, cursor: cursor.to_string() })
        }
        Reply::Events { events, cursor, has_caught_up: caught_up } => {
            let events = events.into_iter().map(event).collect::<Option<_>>();
            let events = events.ok_or_else(Fault::unknown_operation)?;
            Value::H(Events { events, cursor, caught_up })
        }
    })
}

fn change(client::Change { seq, wall_micros, ops }: client::Change) -> Option<Change> {
    let ops = ops.into_iter().map(op).collect::<Option<_>>()?;
    Some(Change { seq: Exact(seq), time_ms: wall_micros as f64 / 1e3, ops })
}

fn event(event: client::Event) -> Option<Event> {
    let ends = |all: client::Positions| {
        all.intervals().map(|it| (it.start as i64, it.end as i64 - 1)).collect()
    };
    Some(match event {
        client::Event::Commit { partition, group, change: it, expired } => {
            let lane = |op: &client::Op| group.lane_name(op.shard()).cloned().map(Data);
            let lanes = Vec::from_iter(it.ops.iter().map(lane));
            let Change { seq, time_ms, mut ops } = change(it)?;
            for op in ops.iter_mut().filter(|_| expired) {
                if let Op::Delete { expired, .. } = op {
                    *expired = Some(true);
                }
            }
            let ops = lanes.into_iter().zip(ops).collect();
            Event::Commit { group: Data(group.name), partition, seq, time_ms, ops }
        }
        client::Event::Expiry { positions, change: it, .. } => {
            let Change { seq, time_ms, ops } = change(it)?;
            Event::Expiry { positions: ends(positions), seq, time_ms, ops }
        }
        client::Event::Entries(client::Entries { group, lane, items }) => {
            let entries = items.into_iter().map(Entry::from).collect();
            Event::Entries { group: Data(group), lane: Data(lane), entries }
        }
        client::Event::Reset(positions) => Event::Reset { positions: ends(positions) },
    })
}

/// Each entry's version and its two lengths, and then its key and value.
fn pack(entries: &[client::Item]) -> Data {
    let size = entries.iter().map(|it| 16 + it.key.len() + it.value.len()).sum();
    let mut packed = Vec::with_capacity(size);
    for client::Item { key, value, version } in entries {
        let lengths = [key, value].map(|part| (part.len() as u32).to_le_bytes());
        for part in [&version.to_le_bytes(), lengths.as_flattened(), key, value] {
            packed.extend_from_slice(part);
        }
    }
    Data(packed.into())
}

fn found(answer: client::Answer) -> Found {
    match answer {
        client::Answer::Value(Some(it)) => {
            Found::A(Versioned { value: Data(it.value), version: Exact(it.version) })
        }
        client::Answer::Page(it) => {
            Found::B(Page { packed: pack(&it.entries), cursor: it.cursor.map(Data) })
        }
        client::Answer::Value(None) => Found::C(Null),
    }
}

fn op(op: client::Op) -> Option<Op> {
    let ms = |span: std::time::Duration| span.as_micros() as f64 / 1e3;
    Some(match op {
        client::Op::Put { shard, key, value } => {
            Op::Put { shard, key: Data(key), value: Data(value) }
        }
        client::Op::Delete { shard, key } => Op::Delete { shard, key: Data(key), expired: None },
        client::Op::DeleteRange { shard, start, end, before_seq } => {
            let (end, before_seq) = (end.map(Data), before_seq.map(Exact));
            Op::DeleteRange { shard, start: Data(start), end, before_seq }
        }
        client::Op::Expire { shard, pattern, before_seq } => {
            Op::Expire { shard, pattern: Data(pattern), before_seq: Exact(before_seq) }
        }
        client::Op::SetRetention { pattern, after } => {
            Op::SetRetention { pattern: Data(pattern), after_ms: after.map(ms) }
        }
        client::Op::Backdate { of_shard, first, last, age } => {
            Op::Backdate { shard: of_shard, first: Data(first), last: Data(last), age_ms: ms(age) }
        }
        client::Op::Add { .. }
        | client::Op::Append { .. }
        | client::Op::PutAt { .. }
        | client::Op::DeleteAfter { .. }
        | client::Op::PutWith { .. } => {
            return None;
        }
    })
}

impl From<client::Head> for Head {
    fn from(head: client::Head) -> Self {
        Self { seq: Exact(head.seq), root: head.root.to_string() }
    }
}

impl From<client::Item> for Entry {
    fn from(item: client::Item) -> Self {
        Self { key: Data(item.key), value: Data(item.value), version: Exact(item.version) }
    }
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        let plain = |kind, message| Self {
            kind,
            message,
            reason: None,
            identity: None,
            shard: None,
            lane: None,
            key: None,
        };
        match fault {
            Fault::Invalid(why) => plain("Invalid", why),
            Fault::Denied(why) => plain("Denied", why),
            Fault::TooOld(why) => plain("TooOld", why),
            Fault::Unavailable(why) => plain("Unavailable", why),
            Fault::Overloaded(why) => plain("Overloaded", why),
            Fault::Failed(why) => plain("Failed", why),
            Fault::Conflict(why, None) => plain("Conflict", why),
            Fault::Conflict(why, Some(it)) => {
                let named = Self { key: Some(Data(it.key)), ..plain("Conflict", why) };
                match it.place {
                    client::Place::Shard(shard) => Self { shard: Some(shard), ..named },
                    client::Place::Lane(lane) => Self { lane: Some(Data(lane)), ..named },
                }
            }
            Fault::Closed => plain("Failed", "the client is closed".into()),
            Fault::Refused(cause, why) => Self {
                reason: Some(cause.to_string()),
                ..plain("Refused", format!("{cause}: {why}"))
            },
            Fault::Unknown(id, why) => {
                Self { identity: Some(identity(*id)), ..plain("Unknown", why) }
            }
        }
    }
}
