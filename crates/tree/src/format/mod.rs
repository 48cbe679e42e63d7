//! The bytes on disk, as `docs/format.md` describes them. For tools that copy or check a store;
//! the files' format is stable, and these types are not.

pub mod batch;
mod digest;
pub mod entry;
mod label;
pub mod manifest;
pub mod note;
pub mod purge_mark;
pub mod record;
pub mod v1;

pub use digest::Digest;
pub use label::Label;
pub use shardroot_disk::names::{Dir, Extent, Name};

/// The version of the format that this release writes.
pub const VERSION: u32 = 2;

/// Whether this release reads format `version`. It reads every one that was ever released.
pub fn is_readable(version: u32) -> bool {
    (1..=VERSION).contains(&version)
}

/// A stored type, and the shape that it had in each earlier format.
pub trait Versioned: serde::de::DeserializeOwned {
    /// Its shape in format 1.
    type V1: serde::de::DeserializeOwned;

    /// Converts from format 1.
    fn upgrade(old: Self::V1) -> Self;

    /// Reads `bytes`, which are in format `version`.
    fn decode_as(version: u32, bytes: &[u8]) -> Option<Self> {
        match version {
            1 => postcard::from_bytes(bytes).ok().map(Self::upgrade),
            VERSION => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Appends `value` to `out`, in postcard's wire format.
pub fn serialize(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("these types always serialize, and a Vec takes any length");
}

/// `value` in postcard's wire format, then the BLAKE3 of that.
pub fn seal(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    serialize(value, &mut bytes);
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

/// Reads what [`seal`] wrote, if it is whole.
pub fn unseal<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (content, sum) = bytes.split_last_chunk::<32>()?;
    (blake3::hash(content) == *sum).then(|| postcard::from_bytes(content).ok())?
}
