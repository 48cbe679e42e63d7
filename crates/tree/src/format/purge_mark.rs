//! A random number that changes with each finished purge. It tells a backup that what it copied
//! before may have values that the store no longer has. It is the name of an empty file, which no bad
//! sector can keep a backup from reading.

use super::{Dir, Name};
use crate::Result;
use crate::disk::{Files, Mode};

/// The mark of the directory's last purge, if it had one. A crash may leave an earlier one beside it.
pub fn read(files: &Files) -> Result<Option<u64>> {
    Ok(marks(files)?.reduce(u64::wrapping_add))
}

/// Replaces the directory's mark.
pub fn write(files: &Files, mark: u64) -> Result<()> {
    let earlier = marks(files)?;
    files.open(Name::Purged(mark), Mode::Create)?;
    files.sync_dir(Dir::Top)?;
    // One that cannot be removed only adds to the sum.
    earlier.for_each(|mark| drop(files.remove(Name::Purged(mark))));
    files.sync_dir(Dir::Top)
}

fn marks(files: &Files) -> Result<impl Iterator<Item = u64>> {
    let mark = |name| if let Name::Purged(mark) = name { Some(mark) } else { None };
    Ok(files.list(Dir::Top)?.into_iter().filter_map(mark))
}
