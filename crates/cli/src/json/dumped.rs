//! One line of a dump, from JSON.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize, Serializer};
use shardroot_store::env::Env;
use shardroot_store::observer::Origin;
use shardroot_store::{Bytes, Retention, Seq, ShardId};

use super::request::{Spelled, in_plain_words, not_null};
use super::result::Field;
use crate::args::Span;

/// What `load` says of a dump that has ended early.
pub const CUT_SHORT: &str = "the dump lacks its last line, so the load is incomplete: make the dump \
    again. To load only some of its lines, leave out the first too";

/// One line of a dump.
pub struct DumpLine {
    /// The first line has none.
    pub entry: Option<Dumped>,
    /// The first line of a dump with ages has one. Such a dump marks its last line.
    pub source: Option<DumpSource>,
    /// It has that mark.
    pub is_last: bool,
    /// The first line of a dump without ages has the [`key_mark`] of its last entry.
    pub ends_at: Option<String>,
}

/// The store that a dump is of, and its time.
#[derive(Serialize)]
pub struct DumpSource {
    /// Its id and epoch.
    store: String,
    /// Its shard count.
    pub shards: u32,
    /// Its partition, if it was reached over the network. Two may be copies of one store.
    #[serde(skip_serializing_if = "Option::is_none")]
    partition: Option<u32>,
    /// When it was made, as the boot and the uptime of the machine that printed it.
    clock: String,
}

/// An entry that `dump` printed.
#[derive(Clone)]
pub struct Dumped {
    /// Its shard.
    pub shard: ShardId,
    /// Its key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// Its age in seconds, if the dump has ages.
    pub age_s: Option<u64>,
    /// Its dump's [`fingerprint`](DumpSource::fingerprint), which only the first line gives.
    pub dump: Option<blake3::Hash>,
}

/// One line of any dump. Users write such lines too, so a field that none has is a mistake.
pub enum RawLine {
    First(FirstLine),
    Key(KeyLine),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyLine {
    pub shard: Option<ShardId>,
    #[serde(default, deserialize_with = "not_null")]
    pub group: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    pub group_base64: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    pub lane: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    pub lane_base64: Option<String>,
    pub key: Option<String>,
    pub key_base64: Option<String>,
    pub value: Option<String>,
    pub value_base64: Option<String>,
    pub expire_after: Option<String>,
    pub timer: Option<String>,
    pub age_s: Option<u64>,
    #[serde(default)]
    pub last: bool,
    #[serde(rename = "version")]
    _version: Option<IgnoredAny>,
    #[serde(rename = "tenure")]
    _tenure: Option<IgnoredAny>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FirstLine {
    pub seq: Option<Seq>,
    root: IgnoredAny,
    stale: IgnoredAny,
    reason: IgnoredAny,
    cursor: IgnoredAny,
    pub last: bool,
    pub group: Option<String>,
    pub group_base64: Option<String>,
    pub positions: Option<IgnoredAny>,
    tenures: IgnoredAny,
    pub rules: Option<Vec<RuleField>>,
    pub sealed_at: Option<Seq>,
    pub covers: shardroot_groups::Covers,
    pub store: Option<String>,
    shards: Option<u32>,
    partition: Option<u32>,
    clock: String,
    pub ends_at: Option<String>,
}

/// What shows that a line is not a key's.
#[derive(Deserialize)]
struct OtherLine {
    root: Option<IgnoredAny>,
    error: Option<IgnoredAny>,
    message: Option<String>,
}

/// A retention rule in a first line.
#[derive(Deserialize)]
#[serde(try_from = "RawRule")]
pub struct RuleField(pub Retention);

#[derive(Deserialize)]
struct RawRule {
    keys: Option<String>,
    keys_base64: Option<String>,
    after: String,
}

impl TryFrom<RawRule> for RuleField {
    type Error = String;

    fn try_from(raw: RawRule) -> Result<Self, String> {
        let pattern = Spelled::new("keys", raw.keys, raw.keys_base64)?.take()?;
        Ok(Self(Retention { pattern, after: raw.after.parse::<Span>()?.0 }))
    }
}

impl Serialize for RuleField {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Rule<'a> {
            #[serde(flatten)]
            keys: Field<'a>,
            after: String,
        }
        let Retention { pattern, after } = &self.0;
        Rule { keys: Field::Keys(pattern), after: Span(*after).to_string() }.serialize(out)
    }
}

impl RawLine {
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let error = match serde_json::from_slice(text) {
            Ok(key) => return Ok(Self::Key(key)),
            Err(error) => error,
        };
        match serde_json::from_slice(text) {
            Ok(OtherLine { error: Some(_), message, .. }) => {
                Err(format!("the dump failed here: {}", message.unwrap_or_default()))
            }
            // The results of `scan`, `get` and `status` have a root too, and would load nothing.
            Ok(OtherLine { root: Some(_), .. }) => serde_json::from_slice(text)
                .ok()
                .filter(|first: &FirstLine| first.store.is_some() == first.shards.is_some())
                .map(Self::First)
                .ok_or("this is not the first line of a dump: give what `dump` printed".into()),
            _ => Err(format!("not a line that `dump` prints: {}", in_plain_words(&error))),
        }
    }
}

/// Stands for a key. It is a hash, so that a search for the key finds only its own line.
pub fn key_mark(shard: ShardId, key: &[u8]) -> String {
    format!("{shard}.{}", &blake3::hash(key).to_hex()[..16])
}

impl Dumped {
    /// What a dump is sorted by.
    pub fn place(&self) -> (ShardId, &Bytes) {
        (self.shard, &self.key)
    }
}

impl DumpSource {
    /// The store of `origin`, now.
    pub fn new(Origin { id, epoch }: Origin, shards: u32, partition: Option<u32>) -> Self {
        let clock = Env::os("").clock;
        let clock = format!("{:x}.{}", clock.boot(), clock.monotonic().as_micros());
        Self { store: format!("{id:032x}.{epoch:x}"), shards, partition, clock }
    }

    /// Whether nothing tells its store from that of `other`.
    pub fn is(&self, other: &Self) -> bool {
        self.store == other.store && self.partition.zip(other.partition).is_none_or(|(a, b)| a == b)
    }

    /// What no other dump has, not even a later one of the same root.
    pub fn fingerprint(&self) -> Option<blake3::Hash> {
        let Self { store, clock, .. } = self;
        (!clock.is_empty()).then(|| blake3::hash(format!("{store} {clock}").as_bytes()))
    }
}

impl DumpLine {
    /// Parses one line.
    pub fn parse(text: &[u8]) -> Result<Self, String> {
        let raw = match RawLine::parse(text)? {
            RawLine::First(FirstLine {
                store, shards, partition, clock, ends_at, last, ..
            }) => {
                let source = store.zip(shards).map(|(store, shards)| DumpSource {
                    store,
                    shards,
                    partition,
                    clock,
                });
                return Ok(Self { entry: None, source, is_last: last, ends_at });
            }
            RawLine::Key(raw) => raw,
        };
        let of_groups =
            [&raw.group, &raw.group_base64, &raw.lane, &raw.lane_base64, &raw.expire_after];
        if raw.shard.is_some() && of_groups.iter().any(|it| it.is_some()) {
            return Err("only a group has `group`, `lane` and `expire_after`: add --group".into());
        }
        let entry = Dumped {
            shard: raw.shard.ok_or("missing field `shard`: give what `dump` printed")?,
            key: Spelled::new("key", raw.key, raw.key_base64)?.take()?,
            value: Spelled::new("value", raw.value, raw.value_base64)?.take()?,
            age_s: raw.age_s,
            dump: None,
        };
        Ok(Self { entry: Some(entry), source: None, is_last: raw.last, ends_at: None })
    }
}
