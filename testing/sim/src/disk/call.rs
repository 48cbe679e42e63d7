//! A disk call as traces and hooks see it, and what a hook can do to it.

use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use shardroot_store::format::{Dir, Name};

/// One call to [`Disk`](shardroot_store::disk::Disk) or [`File`](shardroot_store::disk::File).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// How many calls its process made before it.
    pub number: u64,
    /// Which call it is.
    pub kind: CallKind,
    /// The path: for an open file the one it was opened by, and for a rename the new one.
    pub path: Arc<Path>,
    /// The bytes that it concerns, if any. For a new length, `0..length`.
    pub range: Range<u64>,
}

/// The methods of `Disk` and `File`. `Create` is an open that may make the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "each is named after its method")]
pub enum CallKind {
    Open,
    Create,
    CreateDir,
    List,
    Size,
    Rename,
    Remove,
    SyncDir,
    Space,
    Read,
    Write,
    Sync,
    WriteBack,
    SetSize,
    Punch,
    Allocate,
    Lock,
    QueryLock,
}

/// What becomes of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It goes ahead.
    None,
    /// It gives an I/O error and has no effect. But a file's sync or write-back drops the unsynced
    /// sectors for good, and reads still show them.
    Fail,
    /// As `Fail`, with "no space left on device".
    Full,
    /// It takes full effect, then gives an I/O error.
    FailAfter,
    /// A read or a write moves at most this many bytes, but at least one, and says so.
    Short(usize),
    /// A write moves this many bytes, then gives an I/O error. A file's sync keeps some sectors,
    /// drops the others and gives the error. Any other call fails as with `Fail`.
    Torn(usize),
    /// It gives no error, and does less than it should. A sync makes nothing durable, and its file
    /// system takes no change until the power is cut, as when ext4 meets an error. A punch leaves
    /// the cache as it was, as btrfs may. Any other call goes ahead.
    Lie,
    /// The process dies before the call.
    Kill,
}

impl CallKind {
    /// Whether it writes, syncs or changes a directory.
    pub fn changes_disk(self) -> bool {
        use CallKind::*;
        !matches!(self, Open | List | Size | Space | Read | Lock | QueryLock)
    }
}

impl Call {
    /// The store's name for the file, unless the call concerns a directory.
    pub fn name(&self) -> Option<Name> {
        name_of(&self.path)
    }
}

pub(super) fn name_of(path: &Path) -> Option<Name> {
    let dir = Dir::ALL.into_iter().find(|dir| Some(dir.path()) == path.parent())?;
    Name::parse(dir, path.file_name()?.to_str()?)
}

impl fmt::Display for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} ./{}", self.kind, self.path.display())?;
        if !self.range.is_empty() {
            write!(formatter, " {:?}", self.range)?;
        }
        Ok(())
    }
}
