//! Errors, sorted by what the operator should do next.

use std::path::Path;

/// The result of anything done with backups.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a backup could not be made, read or restored.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Correct the request.
    #[error("{0}")]
    Invalid(String),
    /// An object of the backup is missing or wrong.
    #[error(
        "{object} is damaged: {detail}; see which backups are whole (backup check), \
         and make a new one (--full)"
    )]
    Damaged {
        /// The object, relative to the place.
        object: String,
        /// What is wrong with it.
        detail: String,
    },
    /// The place will not give an object, which may well be whole.
    #[error("{object} cannot be read: {detail}; run the command again once that is mended")]
    Refused {
        /// The object, relative to the place.
        object: String,
        /// What the place said.
        detail: String,
    },
    /// The folder or bucket failed. Try again once it works: finished work is kept.
    #[error("{0}; run the command again once that is mended")]
    Place(String),
    /// The backup is complete, but the commits since the one before it could not be copied.
    #[error(
        "backup {} is complete, but no root between seq {after} and {} can be restored: {why}. \
         If only the backups' own roots are wanted, add --skip-history",
        made.number,
        made.head.seq
    )]
    Gap {
        /// The backup.
        made: Box<crate::Made>,
        /// The `seq` of the one before it.
        after: u64,
        /// Why its history is lacking.
        why: String,
    },
    /// The store that was being read or built failed.
    #[error(transparent)]
    Store(#[from] shardroot_store::Error),
}

impl Error {
    pub(crate) fn damaged(object: impl ToString, detail: impl ToString) -> Self {
        Error::Damaged { object: object.to_string(), detail: detail.to_string() }
    }
}

/// `None` for an object that is missing or wrong.
pub(crate) fn if_whole<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

/// Damage in the place only means that less can be reused.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { object, detail }) = &result {
        tracing::warn!("{object} is damaged ({detail}), so this backup does not rely on it");
        return Ok(None);
    }
    result.map(Some)
}

pub(crate) fn failed(dir: &Path) -> impl FnOnce(std::io::Error) -> shardroot_store::Error {
    |source| shardroot_store::Error::Io { file: dir.into(), source: source.into() }
}
