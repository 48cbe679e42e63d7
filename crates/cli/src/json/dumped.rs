//! One line of a dump, from JSON.

use serde::Deserialize;
use serde::de::IgnoredAny;
use shardroot_store::{Bytes, ShardId};

use super::request::{Spelled, in_plain_words};

/// An entry that `dump` printed.
pub struct Dumped {
    /// Its shard.
    pub shard: ShardId,
    /// Its key.
    pub key: Bytes,
    /// Its value.
    pub value: Bytes,
    /// Its age in seconds, if the dump has ages.
    pub age_s: Option<u64>,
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
}

impl Dumped {
    /// Parses one line. A dump's first, which names its root, gives `None`.
    pub fn parse(text: &[u8]) -> Result<Option<Self>, String> {
        let raw: RawLine = serde_json::from_slice(text).map_err(|error| {
            format!("not a line that `dump` prints: {}", in_plain_words(&error))
        })?;
        if raw.root.is_some() && raw.shard.is_none() {
            return Ok(None);
        }
        Ok(Some(Self {
            shard: raw.shard.ok_or("missing field `shard`: give what `dump` printed")?,
            key: Spelled::new("key", raw.key, raw.key_base64)?.take()?,
            value: Spelled::new("value", raw.value, raw.value_base64)?.take()?,
            age_s: raw.age_s,
        }))
    }
}
