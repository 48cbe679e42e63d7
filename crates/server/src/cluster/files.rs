//! The two files that a cluster adds to a store's directory: a hash, then one protobuf message.
//!
//! They go through the store's disk, so they stay with the directory that it has claimed.

use std::io;
use std::path::{Path, PathBuf};

use prost::Message;
use shardroot_store::disk::{Disk, Mode};

/// Reads the message in `path`, or gives `None` if there is no such file. Damage is
/// [`InvalidData`](io::ErrorKind::InvalidData).
pub fn read<M: Message + Default>(disk: &dyn Disk, path: &Path) -> io::Result<Option<M>> {
    let file = match disk.open(path, Mode::Read) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let (mut bytes, mut chunk) = (Vec::new(), [0; 16 << 10]);
    while let count @ 1.. = file.read_checked(&mut chunk, bytes.len() as u64)? {
        bytes.extend(&chunk[..count]);
    }
    match bytes.split_first_chunk::<32>() {
        Some((hash, body)) if blake3::hash(body) == *hash => Ok(Some(M::decode(body)?)),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged")),
    }
}

/// Whether a [`read`] failed because the disk gave no bytes. That may pass, unlike wrong bytes.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<io::Error>())
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("draft")
}

/// Makes the file that the next [`write()`] puts at `path`, and says where it is until then.
pub fn begin(disk: &dyn Disk, path: &Path) -> io::Result<PathBuf> {
    disk.claim()?;
    disk.open(&draft_of(path), Mode::Create).map(|_| draft_of(path))
}

/// Makes `path` hold `message` durably, in one step. The directory must exist.
pub fn write(disk: &dyn Disk, path: &Path, message: &impl Message) -> io::Result<()> {
    disk.claim()?;
    let body = message.encode_to_vec();
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    let draft = draft_of(path);
    let file = disk.open(&draft, Mode::Create)?;
    let mut written = 0;
    while written < bytes.len() {
        match file.write_at(&bytes[written..], written as u64)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            count => written += count,
        }
    }
    file.set_size(bytes.len() as u64)?;
    file.sync_checked()?;
    disk.rename(&draft, path)?;
    disk.sync_dir_checked(Path::new(""))
}
