//! The bytes on disk, as `docs/format.md` describes them. For tools that copy or check a store;
//! the files' format is stable, and these types are not.

pub mod entry;
mod names;

pub use names::{Dir, Extent, Name};

/// The version of the format that this release writes.
pub const VERSION: u32 = 1;

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
