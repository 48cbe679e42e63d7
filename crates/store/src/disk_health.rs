//! The verdicts that `health` gives on a disk.

use std::fmt;
use std::time::Duration;

use crate::format::Dir;

/// The worst that is known of a store's disk. Worse states come later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskHealth {
    /// Nothing is known against it.
    #[default]
    Sound,
    /// It has no room for commits that add data.
    Full,
    /// A write has not returned for [`HUNG`](Self::HUNG).
    HangsWrites,
    /// It fails checkpoints, so commits will stop sooner or later.
    FailsCheckpoints,
    /// The same for flushes.
    FailsFlushes,
    /// It has failed a commit lately, or the last one, or would fail one.
    FailsCommits,
    /// A read has not returned for [`HUNG`](Self::HUNG).
    HangsReads,
    /// The store's own folder takes no writes, so it could not even be opened again.
    Dead,
}

impl DiskHealth {
    /// A call to the disk has hung when it takes this long.
    pub const HUNG: Duration = Duration::from_secs(5);

    /// Whether the disk fails or hangs. One that is only full does neither.
    pub fn is_faulty(self) -> bool {
        self > Self::Full
    }

    /// Whether some call to it does not return.
    pub fn hangs(self) -> bool {
        matches!(self, Self::HangsReads | Self::HangsWrites)
    }

    /// What it means that `dir` takes no new file.
    pub(crate) fn without(dir: Dir) -> Self {
        match dir {
            Dir::Top => Self::Dead,
            Dir::Commits | Dir::Logs => Self::FailsCommits,
            Dir::Tables | Dir::Staging => Self::FailsFlushes,
            Dir::Manifests => Self::FailsCheckpoints,
        }
    }
}

/// It follows "the disk".
impl fmt::Display for DiskHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Sound => "is sound",
            Self::Full => "is full",
            Self::HangsWrites => "has not finished a write for seconds",
            Self::FailsCheckpoints => "fails its checkpoints",
            Self::FailsFlushes => "fails its flushes",
            Self::FailsCommits => "fails its commits",
            Self::HangsReads => "has not finished a read for seconds",
            Self::Dead => "takes no writes",
        })
    }
}
