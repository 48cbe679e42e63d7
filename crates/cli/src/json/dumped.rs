//! One line of a dump, from JSON.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use shardroot_store::env::Env;
use shardroot_store::observer::Origin;
use shardroot_store::{Bytes, ShardId};

use super::request::{Spelled, in_plain_words};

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

#[derive(Deserialize)]
struct RawLine {
    root: Option<IgnoredAny>,
    shard: Option<ShardId>,
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    age_s: Option<u64>,
    #[serde(default)]
    last: bool,
    error: Option<IgnoredAny>,
    message: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FirstLine {
    seq: IgnoredAny,
    root: IgnoredAny,
    stale: IgnoredAny,
    reason: IgnoredAny,
    cursor: IgnoredAny,
    last: IgnoredAny,
    #[serde(alias = "group_base64")]
    group: IgnoredAny,
    positions: IgnoredAny,
    tenures: IgnoredAny,
    store: Option<String>,
    shards: Option<u32>,
    partition: Option<u32>,
    clock: String,
    ends_at: Option<String>,
}

/// Whether a line with a root is a dump's. The results of `scan`, `get` and `status` have one too.
pub fn is_first_of_a_dump(text: &[u8]) -> bool {
    serde_json::from_slice::<FirstLine>(text).is_ok()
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
        let raw: RawLine = serde_json::from_slice(text).map_err(|error| {
            format!("not a line that `dump` prints: {}", in_plain_words(&error))
        })?;
        if raw.error.is_some() {
            return Err(format!("the dump failed here: {}", raw.message.unwrap_or_default()));
        }
        if raw.root.is_some() && raw.shard.is_none() {
            // The results of `scan`, `get` and `status` have a root too, and would load nothing.
            let first: FirstLine = serde_json::from_slice(text)
                .ok()
                .filter(|first: &FirstLine| first.store.is_some() == first.shards.is_some())
                .ok_or("this is not the first line of a dump: give what `dump` printed")?;
            let FirstLine { store, shards, partition, clock, ends_at, .. } = first;
            let source = store.zip(shards).map(|(store, shards)| DumpSource {
                store,
                shards,
                partition,
                clock,
            });
            return Ok(Self { entry: None, source, is_last: raw.last, ends_at });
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
