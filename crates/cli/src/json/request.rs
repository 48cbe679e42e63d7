//! One request line, from JSON. A field that is unknown, repeated or out of place is a mistake:
//! ignoring a misspelled condition would save a commit that was meant to fail.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Deserializer};
use serde_path_to_error::Segment;
use shardroot_client::{Letter, Piece};
use shardroot_store::{
    Bytes, Commit, CommitError, Condition, Expect, Group, Identity, Op, Read, Scan, Seq, ShardId,
    limits, timers,
};

use crate::args::Span;

const NO_EXPIRY: &str = "this operation takes no `expire_after`: that is for an append, or for a \
                         put whose key has no appended one in it but at its end";

type Result<T, E = String> = std::result::Result<T, E>;

/// A request, and its time in a trace.
#[derive(Debug, PartialEq)]
pub struct Line {
    /// Microseconds from the trace's start.
    pub at_us: Option<f64>,
    /// The request.
    pub asked: Asked,
}

/// What a line asks for.
#[derive(Debug, PartialEq)]
pub enum Asked {
    /// A commit.
    Commit(Commit),
    /// One get or scan.
    Read(Read),
    /// Several, at one root.
    Reads(Vec<Read>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a request")]
struct RawLine {
    #[serde(default, deserialize_with = "not_null")]
    group: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    group_base64: Option<String>,
    ops: Option<Vec<RawOp>>,
    #[serde(rename = "if", default, deserialize_with = "not_null")]
    conditions: Option<Vec<RawCondition>>,
    #[serde(default, deserialize_with = "not_null")]
    id: Option<RawId>,
    skip_unchanged: Option<bool>,
    #[serde(default, deserialize_with = "not_null")]
    send: Option<Vec<RawLetter>>,
    get: Option<RawGet>,
    scan: Option<RawScan>,
    reads: Option<Vec<RawRead>>,
    at_us: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a letter: `group` and `ops`")]
struct RawLetter {
    group: Option<String>,
    group_base64: Option<String>,
    ops: Vec<RawOp>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Put,
    Delete,
    DeleteRange,
    Add,
    Append,
    Expire,
    SetRetention,
    Backdate,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an operation")]
struct RawOp {
    op: Kind,
    #[serde(default, deserialize_with = "not_null")]
    shard: Option<ShardId>,
    #[serde(default, deserialize_with = "not_null")]
    lane: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    lane_base64: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    key_parts: Option<Vec<RawPiece>>,
    value_parts: Option<Vec<RawPiece>>,
    start: Option<String>,
    start_base64: Option<String>,
    #[serde(default, deserialize_with = "given")]
    end: Option<Option<String>>,
    end_base64: Option<String>,
    prefix: Option<String>,
    prefix_base64: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    before_seq: Option<Seq>,
    by: Option<i64>,
    keys: Option<String>,
    keys_base64: Option<String>,
    #[serde(default, deserialize_with = "given")]
    after: Option<Option<String>>,
    #[serde(default, deserialize_with = "not_null")]
    expire_after: Option<String>,
    /// A feed's deletes have it, and may be applied as they are.
    expired: Option<bool>,
    of_shard: Option<ShardId>,
    first: Option<String>,
    first_base64: Option<String>,
    last: Option<String>,
    last_base64: Option<String>,
    age: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a part, such as {\"text\":\"by/\"} or {\"key_of\":0}")]
struct RawPiece {
    text: Option<String>,
    text_base64: Option<String>,
    key_of: Option<u32>,
    number_of: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a condition")]
struct RawCondition {
    #[serde(default, deserialize_with = "not_null")]
    shard: Option<ShardId>,
    #[serde(default, deserialize_with = "not_null")]
    lane: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    lane_base64: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
    absent: Option<bool>,
    version: Option<Seq>,
    value: Option<String>,
    value_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an identity: `client` and `n`")]
struct RawId {
    client: Option<String>,
    client_base64: Option<String>,
    n: u64,
    since: Option<Seq>,
    /// Text, since most readers of JSON keep only 53 bits of a number.
    #[serde(default, deserialize_with = "not_null")]
    born: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", expecting = "a `get` or a `scan`")]
enum RawRead {
    Get(RawGet),
    Scan(RawScan),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a get: `shard` and `key`")]
struct RawGet {
    #[serde(default, deserialize_with = "not_null")]
    shard: Option<ShardId>,
    #[serde(default, deserialize_with = "not_null")]
    lane: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    lane_base64: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a scan")]
struct RawScan {
    #[serde(default, deserialize_with = "not_null")]
    shard: Option<ShardId>,
    #[serde(default, deserialize_with = "not_null")]
    lane: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    lane_base64: Option<String>,
    start: Option<String>,
    start_base64: Option<String>,
    end: Option<String>,
    end_base64: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    prefix: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    prefix_base64: Option<String>,
    cursor: Option<String>,
    cursor_base64: Option<String>,
    reverse: Option<bool>,
    limit: Option<usize>,
}

/// A field that holds bytes, as text or as base64.
pub(crate) struct Spelled(&'static str, Option<Bytes>);

impl Line {
    /// Parses one line that names no group. The error names the cause.
    pub fn parse(text: &[u8]) -> Result<Self> {
        match Self::parse_in(text, None, None)? {
            (line, None) => Ok(line),
            _ => Err("only `apply` takes a `group`".into()),
        }
    }

    /// Parses any line, and gives its group too. `group` and `lane` stand in for those that it lacks.
    pub fn parse_in(
        text: &[u8],
        group: Option<Group>,
        lane: Option<Bytes>,
    ) -> Result<(Self, Option<Group>)> {
        Self::parse_with(text, (group, lane), timers::attach)
    }

    /// The same, where `attach` gives timers their places.
    pub(crate) fn parse_with(
        text: &[u8],
        places: (Option<Group>, Option<Bytes>),
        attach: Attach,
    ) -> Result<(Self, Option<Group>)> {
        Self::parse_quoting(text, places, attach).map_err(abridged)
    }

    /// Its error may quote any part of `text` whole.
    fn parse_quoting(
        text: &[u8],
        (group, lane): (Option<Group>, Option<Bytes>),
        attach: Attach,
    ) -> Result<(Self, Option<Group>)> {
        let text = str::from_utf8(text).map_err(|error| {
            let column = error.valid_up_to() + 1;
            format!("not UTF-8 at column {column}: save the file as UTF-8, or use `value_base64`")
        })?;
        if !text.trim_start().starts_with('{') {
            return Err("not a request: each line must be one whole JSON object".into());
        }
        let mut raw: RawLine = serde_json::from_str(text).map_err(|error| explain(text, &error))?;
        let named = Spelled::new("group", raw.group.take(), raw.group_base64.take())?.1;
        let mut places = Places { group: named.map(Group::new).or(group), lane, attach };
        let line = Self { at_us: raw.at_us, asked: raw.asked(&mut places)? };
        places.group.iter().try_for_each(Group::check)?;
        Ok((line, places.group))
    }
}

/// As [`timers::attach`].
type Attach = fn(Vec<Op>, Vec<(usize, Op)>) -> Vec<Op>;

/// A line's group, the lane of its parts that name none, and where its timers go.
struct Places {
    group: Option<Group>,
    lane: Option<Bytes>,
    attach: Attach,
}

impl Places {
    /// A part's shard, or in a group the number of its lane.
    fn number(
        &mut self,
        shard: Option<ShardId>,
        lane: Option<String>,
        lane_base64: Option<String>,
    ) -> Result<ShardId> {
        match (&mut self.group, shard, Spelled::new("lane", lane, lane_base64)?.1) {
            (Some(group), None, lane) => {
                Ok(group.number_of(lane.or(self.lane.clone()).unwrap_or_default()))
            }
            (Some(_), Some(_), _) => {
                Err("a group has no `shard`: give a `lane`, or neither".into())
            }
            (None, _, Some(_)) => Err("a `lane` needs a `group`".into()),
            (None, shard, None) => shard.ok_or_else(|| "missing field `shard`".into()),
        }
    }
}

impl Asked {
    /// Checks it against the limits and a store of `shards` shards.
    pub fn validate(&self, shards: u32) -> Result<()> {
        let check = |read: &Read| read.validate(shards).map_err(|error| error.to_string());
        match self {
            Self::Commit(commit) => commit.validate(shards).map_err(|e: CommitError| e.to_string()),
            Self::Read(read) => check(read),
            Self::Reads(reads) => reads.iter().try_for_each(check),
        }
    }
}

impl RawLine {
    fn asked(self, places: &mut Places) -> Result<Asked> {
        let is_commit = self.ops.is_some()
            || self.conditions.is_some()
            || self.send.is_some()
            || self.id.is_some()
            || self.skip_unchanged.is_some();
        match (is_commit, self.get, self.scan, self.reads) {
            (true, None, None, None) => Ok(Asked::Commit(Commit {
                id: self.id.map(RawId::identity).transpose()?,
                conditions: each("if", self.conditions.unwrap_or_default(), |it| it.build(places))?,
                ops: RawOp::all(self.ops.ok_or("a commit needs `ops`, even if empty")?, places)?,
                skip_unchanged: self.skip_unchanged.unwrap_or(false),
                // Letters are valid only with one. Any other commit gets it as it is sent.
                group: self.send.as_ref().and_then(|_| places.group.clone()).map(Box::new),
                letters: each("send", self.send.unwrap_or_default(), |it| it.build(places.attach))?,
            })),
            (false, Some(get), None, None) => RawRead::Get(get).build(places).map(Asked::Read),
            (false, None, Some(scan), None) => RawRead::Scan(scan).build(places).map(Asked::Read),
            (false, None, None, Some(reads)) => {
                each("reads", reads, |it| it.build(places)).map(Asked::Reads)
            }
            _ => {
                Err("a request is exactly one of a commit (`ops`), `get`, `scan` and `reads`"
                    .into())
            }
        }
    }
}

/// Puts a parser's error in the user's terms. Only a line that failed pays for finding the field.
fn explain(text: &str, error: &serde_json::Error) -> String {
    if error.is_eof() {
        return "the JSON ends early: each request must be on one line".into();
    }
    let message = in_plain_words(error);
    let again = &mut serde_json::Deserializer::from_str(text);
    match serde_path_to_error::deserialize::<_, RawLine>(again) {
        Err(at) if at.path().iter().any(|step| matches!(step, Segment::Map { .. })) => {
            format!("{}: {message}", at.path())
        }
        _ => message,
    }
}

/// The parser's message, without its jargon, or the line number that it counts from this line.
pub(crate) fn in_plain_words(error: &serde_json::Error) -> String {
    [
        (" at line 1 column ", " at column "),
        ("trailing characters", "more after the request, where LF or CRLF should end the line,"),
        ("expected u32", "expected a shard's number"),
        ("expected u64", "expected a whole number, 0 or more,"),
        ("expected usize", "expected a whole number, 0 or more,"),
        ("expected i64", "expected a whole number"),
        ("expected f64", "expected a number"),
    ]
    .iter()
    .fold(abridged(error.to_string()), |message, (jargon, words)| message.replace(jargon, words))
}

/// Leaves out the middle of a long `message`, which is a user's text. Errors are logged, and take no room.
fn abridged(message: String) -> String {
    const EACH_END: usize = 200;
    if message.len() <= 3 * EACH_END {
        return message;
    }
    let (start, end) = (message.floor_char_boundary(EACH_END), message.len() - EACH_END);
    format!("{}...{}", &message[..start], &message[message.ceil_char_boundary(end)..])
}

/// Tells a field that is `null` from one that is missing.
fn given<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Option<String>>, D::Error> {
    Deserialize::deserialize(field).map(Some)
}

/// For a field that narrows or guards a request. Tools print `null` for a value that they lack, and
/// taking that as no field would make the request wider than was meant.
pub(super) fn not_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

fn each<R, T>(list: &str, raw: Vec<R>, mut build: impl FnMut(R) -> Result<T>) -> Result<Vec<T>> {
    let mut built = Vec::with_capacity(raw.len());
    for (index, item) in raw.into_iter().enumerate() {
        built.push(build(item).map_err(|cause| format!("{list}[{index}]: {cause}"))?);
    }
    Ok(built)
}

impl RawOp {
    fn all(raw: Vec<Self>, places: &mut Places) -> Result<Vec<Op>> {
        let (mut ops, mut timers, mut joined) = (Vec::with_capacity(raw.len()), Vec::new(), 0);
        each("ops", raw, |mut it| {
            let (after, op) = (it.expire_after.take(), it.build(places, &ops)?);
            if let Some(after) = after {
                timers.push((ops.len(), op.expiry(after.parse::<Span>()?.0).ok_or(NO_EXPIRY)?));
            }
            // A few bytes of JSON can stand for a long key.
            joined += if let Op::PutWith { .. } = op { op.bytes() } else { 0 };
            if joined > limits::COMMIT_BYTES {
                return Err(format!(
                    "commit too large: the limit is {} bytes",
                    limits::COMMIT_BYTES
                ));
            }
            ops.push(op);
            Ok(())
        })?;
        Ok((places.attach)(ops, timers))
    }

    fn build(mut self, places: &mut Places, earlier: &[Op]) -> Result<Op> {
        let has_lane = self.lane.is_some() || self.lane_base64.is_some() || places.lane.is_some();
        let shard = places.number(self.shard, self.lane, self.lane_base64)?;
        let mut key = Spelled::new("key", self.key, self.key_base64)?;
        let mut value = Spelled::new("value", self.value, self.value_base64)?;
        let mut start = Spelled::new("start", self.start, self.start_base64)?;
        let open_ended = matches!(self.end, Some(None));
        let mut end = Spelled::new("end", self.end.flatten(), self.end_base64)?;
        let mut prefix = Spelled::new("prefix", self.prefix, self.prefix_base64)?;
        let mut keys = Spelled::new("keys", self.keys, self.keys_base64)?;
        let mut first = Spelled::new("first", self.first, self.first_base64)?;
        let mut last = Spelled::new("last", self.last, self.last_base64)?;
        let op = match self.op {
            Kind::Put if self.key_parts.is_some() || self.value_parts.is_some() => {
                let key = RawPiece::all(self.key_parts.take(), &mut key)?;
                let value = RawPiece::all(self.value_parts.take(), &mut value)?;
                Op::joined(shard, [&key, &value], earlier)?
            }
            Kind::Put => Op::Put { shard, key: key.take()?, value: value.take()? },
            Kind::Delete => match (self.after.take(), self.expired.take()) {
                (None, _) => Op::Delete { shard, key: key.take()? },
                (Some(after), _) => {
                    let Span(after) =
                        after.ok_or("`after` is null: leave it out to delete now")?.parse()?;
                    Op::DeleteAfter { shard, key: key.take()?, is_appended: false, after }
                }
            },
            Kind::DeleteRange if prefix.1.is_some() && !open_ended => {
                let Scan { start, end, .. } = Scan::prefix(shard, prefix.take()?);
                Op::DeleteRange { shard, start, end, before_seq: self.before_seq.take() }
            }
            // A forgotten `end` must not delete the rest of the shard.
            Kind::DeleteRange if end.1.is_none() && !open_ended => {
                return Err("missing field `end`; give null for the shard's end".into());
            }
            Kind::DeleteRange => {
                let before_seq = self.before_seq.take();
                Op::DeleteRange { shard, start: start.take()?, end: end.1.take(), before_seq }
            }
            Kind::Add => {
                Op::Add { shard, key: key.take()?, by: self.by.take().ok_or("missing field `by`")? }
            }
            Kind::Append => Op::Append { shard, prefix: prefix.take()?, value: value.take()? },
            Kind::Expire => {
                let before_seq = self.before_seq.take().ok_or("missing field `before_seq`")?;
                Op::Expire { shard, pattern: keys.take()?, before_seq }
            }
            Kind::SetRetention | Kind::Backdate if shard != 0 && places.group.is_none() => {
                return Err("this operation is logged in shard 0, so give that as `shard`".into());
            }
            Kind::SetRetention if has_lane => {
                return Err("a rule holds in every lane of its group, so it takes no `lane`".into());
            }
            Kind::Backdate => Op::Backdate {
                of_shard: match places.group {
                    Some(_) => shard,
                    None => self.of_shard.take().ok_or("missing field `of_shard`")?,
                },
                first: first.take()?,
                last: last.take()?,
                age: self.age.take().ok_or("missing field `age`")?.parse::<Span>()?.0,
            },
            Kind::SetRetention => {
                let after =
                    self.after.take().ok_or("missing field `after`; null removes the rule")?;
                let after = after.map(|text| text.parse().map(|Span(after)| after));
                Op::SetRetention { pattern: keys.take()?, after: after.transpose()? }
            }
        };
        let bytes = [key, value, start, end, prefix, keys, first, last]
            .map(|field| field.1.and(Some(field.0)));
        let numbers = [
            self.before_seq.and(Some("before_seq")),
            self.key_parts.and(Some("key_parts")),
            self.value_parts.and(Some("value_parts")),
            self.by.and(Some("by")),
            self.after.and(Some("after")),
            self.of_shard.and(Some("of_shard")),
            self.age.and(Some("age")),
            self.expired.and(Some("expired")),
        ];
        match bytes.into_iter().chain(numbers).flatten().next() {
            Some(unused) => Err(format!("this operation takes no `{unused}`")),
            None => Ok(op),
        }
    }
}

impl RawPiece {
    /// Those that are given, or else the `whole` field as one.
    fn all(given: Option<Vec<Self>>, whole: &mut Spelled) -> Result<Vec<Piece>> {
        let Some(given) = given else { return Ok(vec![whole.take()?.into()]) };
        each(&format!("{}_parts", whole.0), given, |it| {
            match (Spelled::new("text", it.text, it.text_base64)?.1, it.key_of, it.number_of) {
                (Some(bytes), None, None) => Ok(bytes.into()),
                (None, Some(op), None) => Ok(Piece::KeyOf(op)),
                (None, None, Some(op)) => Ok(Piece::NumberOf(op)),
                _ => Err("a part has exactly one of `text`, `key_of` and `number_of`".into()),
            }
        })
    }
}

impl RawLetter {
    fn build(self, attach: Attach) -> Result<Letter> {
        let name = Spelled::new("group", self.group, self.group_base64)?.take()?;
        let mut places = Places { group: Some(Group::new(name)), lane: None, attach };
        let ops = RawOp::all(self.ops, &mut places)?;
        Ok(Letter { to: places.group.expect("it was given one"), ops })
    }
}

impl RawCondition {
    fn build(self, places: &mut Places) -> Result<Condition> {
        let shard = places.number(self.shard, self.lane, self.lane_base64)?;
        let key = Spelled::new("key", self.key, self.key_base64)?.take()?;
        let value = Spelled::new("value", self.value, self.value_base64)?.1;
        let expect = match (self.absent, self.version, value) {
            (Some(true), None, None) => Expect::Absent,
            (Some(false), None, None) => Expect::Present,
            (None, Some(version), None) => Expect::Version(version),
            (None, None, Some(value)) => Expect::Value(value),
            _ => {
                return Err("a condition has exactly one of `absent`, `version` and `value`".into());
            }
        };
        Ok(Condition { shard, key, expect })
    }
}

impl RawId {
    fn identity(self) -> Result<Identity> {
        let client = Spelled::new("client", self.client, self.client_base64)?.take()?;
        let born = self.born.map(|fence| fence.parse()).transpose();
        let born = born.map_err(|_| "`born` is the `fence` that `shardroot status` prints")?;
        Ok(Identity { since: self.since, born, ..Identity::new(client, self.n) })
    }
}

impl RawRead {
    fn build(self, places: &mut Places) -> Result<Read> {
        match self {
            Self::Get(get) => {
                let key = Spelled::new("key", get.key, get.key_base64)?.take()?;
                Ok(Read::Get { shard: places.number(get.shard, get.lane, get.lane_base64)?, key })
            }
            Self::Scan(scan) => scan.build(places).map(Read::Scan),
        }
    }
}

impl RawScan {
    fn build(self, places: &mut Places) -> Result<Scan> {
        let shard = places.number(self.shard, self.lane, self.lane_base64)?;
        let start = Spelled::new("start", self.start, self.start_base64)?.1;
        let end = Spelled::new("end", self.end, self.end_base64)?.1;
        let range = match (Spelled::new("prefix", self.prefix, self.prefix_base64)?.1, start, end) {
            (None, start, end) => {
                Scan { start: start.unwrap_or_default(), end, ..Scan::all(shard) }
            }
            (Some(prefix), None, None) => Scan::prefix(shard, prefix),
            _ => return Err("a scan has `prefix`, or `start` and `end`, but not both".into()),
        };
        let (reverse, limit) = (self.reverse.unwrap_or(false), self.limit.unwrap_or(usize::MAX));
        let scan = Scan { reverse, limit, ..range };
        Ok(match Spelled::new("cursor", self.cursor, self.cursor_base64)?.1 {
            Some(cursor) => scan.resume(cursor),
            None => scan,
        })
    }
}

impl Spelled {
    pub fn new(name: &'static str, text: Option<String>, base64: Option<String>) -> Result<Self> {
        let bytes = match (text, base64) {
            (text, None) => text.map(Bytes::from),
            (None, Some(base64)) => match BASE64_STANDARD.decode(base64) {
                Ok(bytes) => Some(bytes.into()),
                Err(error) => return Err(format!("`{name}_base64` is not base64: {error}")),
            },
            (Some(_), Some(_)) => {
                return Err(format!("give `{name}` or `{name}_base64`, not both"));
            }
        };
        Ok(Self(name, bytes))
    }

    pub fn take(&mut self) -> Result<Bytes> {
        self.1.take().ok_or_else(|| format!("missing field `{}`", self.0))
    }
}

#[test]
fn an_error_quotes_little_of_a_long_request_and_still_says_what_was_expected() {
    let long = "é".repeat(100_000);
    let error = |text: String| Line::parse_in(text.as_bytes(), None, None).err().unwrap();
    let twice = error(format!(r#"{{"ops":"{long}"}}"#));
    assert!(twice.starts_with("ops: ") && twice.contains("expected"), "{twice}");
    let timed = r#"{"op":"put","key":"k","value":"v","expire_after":"#;
    let others =
        [format!(r#"{{"{long}":1}}"#), format!(r#"{{"group":"g","ops":[{timed}"{long}"}}]}}"#)];
    assert!(others.map(error).iter().chain([&twice]).all(|it| it.len() <= 600));
}
