//! Errors, sorted by what the caller should do next.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, io};

use crate::{Seq, ShardId};

/// The result of anything but a commit.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What is wrong with a damaged file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    /// Its bytes are wrong or missing, in this way.
    #[error("{0}")]
    Corrupt(String),
    /// The disk gave this error. Unlike wrong bytes, that may pass.
    #[error("it cannot be read: {0}")]
    Unreadable(String),
}

impl<T: Into<String>> From<T> for Flaw {
    fn from(how: T) -> Self {
        Flaw::Corrupt(how.into())
    }
}

/// Reports give it in words.
impl serde::Serialize for Flaw {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Why a store could not be opened or read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Correct the request or the options.
    #[error("{0}")]
    Invalid(String),
    /// Check the path, or ask for the store to be created.
    #[error(
        "no store at {0}: check the path and that its volume is mounted, or create one (serve --create)"
    )]
    NoStore(PathBuf),
    /// Stop the other writer, or open the directory as an observer.
    #[error("another writer has {0} open: stop it, or send requests to it by its address")]
    Locked(PathBuf),
    /// Use a release that knows this format.
    #[error(
        "{file} has format version {found}, which this release cannot read: use a newer release"
    )]
    Version {
        /// The file, relative to the store.
        file: PathBuf,
        /// Its version.
        found: u32,
    },
    /// Saved bytes are wrong or missing. Repair from a peer, or restore a backup.
    #[error(
        "{file}{} is damaged: {detail}; repair it from a peer or restore a backup",
        shard.map(|shard| format!(" (shard {shard})")).unwrap_or_default()
    )]
    Damaged {
        /// The file, relative to the store.
        file: PathBuf,
        /// The shard that it belongs to, if it belongs to one.
        shard: Option<ShardId>,
        /// What is wrong with it.
        detail: Flaw,
    },
    /// The history asked for is gone. Start again from a dump or a backup.
    #[error(
        "too_old: history starts after seq {oldest}; start again from a dump, or keep more (--history)"
    )]
    TooOld {
        /// The lowest `seq` that history can be read after.
        oldest: Seq,
    },
    /// The read named a tenure that does not hold here. Find the new route.
    #[error("moved: {0}")]
    Moved(String),
    /// The state being read is not available now. Start the read again.
    #[error("{0}")]
    Unavailable(String),
    /// The disk failed. Try again once it works.
    #[error("{file}: {source}")]
    Io {
        /// The file, relative to the store.
        file: PathBuf,
        /// The system's error.
        source: Arc<io::Error>,
    },
}

impl Error {
    /// The error for a call on a store that is closed.
    pub fn closed() -> Self {
        Error::Unavailable("the store is closed".into())
    }

    /// Whether it is damage that the disk reported. Unlike wrong bytes, that may pass.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Error::Damaged { detail: Flaw::Unreadable(_), .. })
    }

    /// The shard that it says is damaged.
    pub fn damaged_shard(&self) -> Option<ShardId> {
        if let Error::Damaged { shard, .. } = self { *shard } else { None }
    }

    /// Whether the disk failed, and not for lack of room.
    pub fn is_disk_failure(&self) -> bool {
        matches!(self, Error::Io { .. }) && !self.is_disk_full()
    }

    /// Whether the disk or the user's quota is full.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Error::Io { source, .. }
            if matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }
}

/// Why a commit was not saved.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error)]
pub enum CommitError {
    /// It breaks a limit or names no such shard. Correct it.
    #[error("{0}")]
    Invalid(String),
    /// A condition failed, or an `add` met something other than a counter. Nothing was applied.
    #[error("{0}")]
    Conflict(String),
    /// It is not applied and never will be. A new commit may succeed.
    #[error("{0}: {1}")]
    Refused(Cause, String),
    /// It may or may not be applied. Retry under the same identity to find out.
    #[error("{0}: {1}")]
    Unknown(Cause, String),
}

impl CommitError {
    /// `invalid`, `conflict`, `refused` or `unknown`.
    pub fn kind(&self) -> &'static str {
        match self {
            CommitError::Invalid(_) => "invalid",
            CommitError::Conflict(_) => "conflict",
            CommitError::Refused(..) => "refused",
            CommitError::Unknown(..) => "unknown",
        }
    }
}

/// What stood in the way of a refused or unknown commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Cause {
    /// The queue is full.
    Overloaded,
    /// The disk is full. Deletes still work.
    DiskFull,
    /// A write or a sync failed.
    DiskError,
    /// It had to read a damaged shard, or to add to a damaged log that has used up its memory.
    Damaged,
    /// A higher number of the same client was decided first.
    Superseded,
    /// The store has no record that settles this identity. A client does not retry it by itself.
    Forgotten,
    /// The attempt was sent under an older fence. Fetch the new one and retry.
    Fenced,
    /// This replica does not lead its partition.
    NotLeader,
    /// It named a tenure that does not hold here. Find the new route.
    Moved,
    /// The store is closing.
    Closed,
    /// No node answered in time.
    Unreachable,
    /// It would erase a group that is under a legal hold.
    Held,
}

impl Cause {
    /// The cause of a commit that met `error`.
    pub fn of(error: &Error) -> Self {
        match error {
            Error::Damaged { .. } => Cause::Damaged,
            _ if error.is_disk_full() => Cause::DiskFull,
            _ => Cause::DiskError,
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Cause::Overloaded => "overloaded",
            Cause::DiskFull => "disk_full",
            Cause::DiskError => "disk_error",
            Cause::Damaged => "damaged",
            Cause::Superseded => "superseded",
            Cause::Forgotten => "forgotten",
            Cause::Fenced => "fenced",
            Cause::NotLeader => "not_leader",
            Cause::Moved => "moved",
            Cause::Closed => "closed",
            Cause::Unreachable => "unreachable",
            Cause::Held => "held",
        })
    }
}
