//! Results as JSON.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use shardroot_store::{Head, Seq};

/// Bytes under a name: `"key":"text"` when they are UTF-8, and otherwise `"key_base64":"…"`. Put it
/// in a struct with `#[serde(flatten)]`.
pub struct Field<'a>(pub &'static str, pub &'a [u8]);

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

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Field(name, bytes) = *self;
        let mut map = serializer.serialize_map(Some(1))?;
        match str::from_utf8(bytes) {
            Ok(text) => map.serialize_entry(name, text)?,
            Err(_) => {
                map.serialize_entry(&format!("{name}_base64"), &BASE64_STANDARD.encode(bytes))?
            }
        }
        map.end()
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
