//! Which shards an unfinished fetch has brought up to some image, and what each consists of.
//!
//! ```text
//! progress = (length:u64 sealed(version, Entry))*
//! ```
//!
//! An entry names tables by their hashes, so it stays true whatever becomes of the directory. Its
//! reader checks that the files are still there. An entry that is torn, damaged, unreadable or in
//! another format costs only bytes fetched.

use serde::{Deserialize, Serialize};

use crate::catalog::ShardState;
use crate::disk::{Files, Mode};
use crate::format::record::Position;
use crate::format::{self, Dir, Name};
use crate::{Result, ShardId};

/// Shards whose files were all staged for one image.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    /// The id of the store that the image was of.
    pub store: u128,
    /// The image's last record.
    pub position: Position,
    pub shards: Vec<(ShardId, ShardState)>,
}

/// The end of the `staging/progress` file.
pub(super) struct Progress {
    end: u64,
}

impl Progress {
    /// Also gives the entries, oldest first.
    pub fn read(files: &Files) -> Result<(Self, Vec<Entry>)> {
        let file = files.try_open(Name::Progress, Mode::Read)?;
        let bytes = match file.map(|file| file.read_all()).transpose() {
            // A write into a block that cannot be read would fail.
            Err(error) if error.is_unreadable() => files.remove(Name::Progress).map(|()| None),
            read => read,
        };
        let bytes = bytes?.unwrap_or_default();
        let (mut entries, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((entry, after)) = split_entry(rest) {
            entries.push(entry);
            rest = after;
        }
        Ok((Self { end: (bytes.len() - rest.len()) as u64 }, entries))
    }

    /// Makes `entry` durable, with the names of the files that were staged for it.
    pub fn append(&mut self, files: &Files, entry: &Entry) -> Result<()> {
        let sealed = format::seal(&(format::VERSION, entry));
        let bytes = [&(sealed.len() as u64).to_le_bytes(), &sealed[..]].concat();
        let file = files.open(Name::Progress, Mode::Create)?;
        file.write_in_steps(&bytes, self.end)?;
        file.sync()?;
        self.end += bytes.len() as u64;
        files.sync_dir(Dir::Staging)
    }
}

fn split_entry(bytes: &[u8]) -> Option<(Entry, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (sealed, rest) = rest.split_at_checked(usize::try_from(u64::from_le_bytes(*len)).ok()?)?;
    let (version, entry): (u32, _) = format::unseal(sealed)?;
    (version == format::VERSION).then_some((entry, rest))
}
