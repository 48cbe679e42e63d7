//! A random number that changes with each finished purge. It tells a backup that what it copied
//! before may have values that the store no longer has.

use super::{Dir, Name};
use crate::Result;
use crate::disk::{Files, Mode};

/// The mark of the directory's last purge, if it had one. A damaged mark is only another mark.
pub fn read(files: &Files) -> Result<Option<u64>> {
    let bytes = files.try_open(Name::Purged, Mode::Read)?.map(|it| it.read_all()).transpose()?;
    Ok(bytes.map(|bytes| bytes.first_chunk().map_or(0, |mark| u64::from_le_bytes(*mark))))
}

pub(crate) fn write(files: &Files, mark: u64) -> Result<()> {
    files.write_whole(Name::Purged, &mark.to_le_bytes())?;
    files.sync_dir(Dir::Top)
}
