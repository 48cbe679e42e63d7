//! The bytes on disk, as `docs/reference/format.md` describes them. For tools that copy or check a
//! store; the files' format is stable, and these types are not.

pub mod aside;
pub mod batch;
mod digest;
pub mod entry;
mod label;
pub mod manifest;
pub mod note;
pub mod purge_mark;
pub mod record;
pub mod sectors;

pub use digest::Digest;
pub use label::{Founder, Label};
pub use shardroot_disk::names::{Dir, Extent, Name};

pub use crate::legacy::Versioned;

const MAGIC: &[u8; 9] = b"shardroot";

/// The version of the format that this release writes.
pub const VERSION: u32 = 5;

/// Batches name this format until their partition's clock starts, so that earlier peers can read them.
const BATCH_VERSION: u32 = 3;

/// The format that gave a batch that clock.
const TIMED: u32 = 5;

/// The format of a record, a batch or a small file that does not name its own.
const UNNAMED: u32 = 2;

/// Whether this release reads format `version`. It reads every one that was ever released.
pub fn is_readable(version: u32) -> bool {
    (1..=VERSION).contains(&version)
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Appends `value` to `out`, in postcard's wire format.
pub fn serialize(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(out))
        .expect("these types always serialize, and a Vec takes any length");
}

/// Roots and varints come a byte at a time, and through `io::Write` each would be a call of `memcpy`.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [_] | [_, _] | [_, _, _] => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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
    postcard::from_bytes(if_whole(bytes)?).ok()
}

/// As [`seal`], after `shardroot` and this format's version in four bytes.
fn seal_versioned(value: &impl serde::Serialize) -> Vec<u8> {
    seal(&(MAGIC, VERSION.to_le_bytes(), value))
}

/// Reads what [`seal_versioned`] wrote to `name` in any released format, or what format 2 wrote with
/// [`seal`]. Gives the version too. `None` if it is not whole.
fn read_sealed<T: Versioned>(name: Name, bytes: &[u8]) -> crate::Result<Option<(u32, T)>> {
    let Some(content) = if_whole(bytes) else { return Ok(None) };
    let named = content.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (version, value) =
        named.map_or((UNNAMED, content), |(version, rest)| (u32::from_le_bytes(*version), rest));
    if !is_readable(version) {
        return Err(crate::Error::Version { file: name.path(), found: version });
    }
    Ok(T::decode_as(version, value).map(|value| (version, value)))
}

fn if_whole(sealed: &[u8]) -> Option<&[u8]> {
    let (content, sum) = sealed.split_last_chunk::<32>()?;
    (blake3::hash(content) == *sum).then_some(content)
}
