//! The files that tell every reader of a directory that an image is replacing its store.

use crate::disk::Files;
use crate::format::Name;
use crate::{Error, Result};

/// Whether an install was decided, and may not be finished.
pub(crate) fn is_installing(files: &Files) -> Result<bool> {
    Ok(files.size(Name::Install)?.is_some())
}

/// Fails if the store has given up files to a fetch.
pub(crate) fn check_not_dismantled(files: &Files) -> Result<()> {
    match files.size(Name::Dismantled)? {
        None => Ok(()),
        Some(_) => Err(Error::Unavailable(format!(
            "{} has given up files to make room for a peer's copy, which has not all come yet: run \
             the node in its cluster until it has caught up",
            files.disk().location().display()
        ))),
    }
}
