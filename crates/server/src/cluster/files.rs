//! The two files that a cluster adds to a store's directory: a hash, then one protobuf message.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use prost::Message;
use shardroot_store::disk::{Disk, Mode, OsDisk};

/// Reads the message in `path`, or gives `None` if there is no such file.
pub fn read<M: Message + Default>(path: &Path) -> io::Result<Option<M>> {
    let bytes = match read_untouched(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    match bytes.split_first_chunk::<32>() {
        Some((hash, body)) if blake3::hash(body) == *hash => Ok(Some(M::decode(body)?)),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged")),
    }
}

/// Reads as the store does, with no change of the access time: an idle node writes nothing.
fn read_untouched(path: &Path) -> io::Result<Vec<u8>> {
    let file = OsDisk::new(".").open(path, Mode::Read)?;
    let (mut bytes, mut chunk) = (Vec::new(), [0; 16 << 10]);
    while let count @ 1.. = file.read_at(&mut chunk, bytes.len() as u64)? {
        bytes.extend(&chunk[..count]);
    }
    Ok(bytes)
}

/// Makes `path` hold `message` durably, in one step. The directory must exist.
pub fn write(path: &Path, message: &impl Message) -> io::Result<()> {
    let body = message.encode_to_vec();
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&[blake3::hash(&body).as_bytes(), &body[..]].concat())?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
