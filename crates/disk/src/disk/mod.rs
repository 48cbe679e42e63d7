//! The one door to the disk. Everything that a store or an observer does to files passes here, so
//! the same code runs on a real file system and on a simulated one.

mod adopt;
mod allowance;
mod calls;
mod census;
mod claim;
mod copier;
mod fetch;
mod file_system;
mod files;
mod forks;
mod liveness;
mod origin;
mod os;
mod page_cache;
mod power_loss;
mod relief;
mod trial;
mod unreadable;
mod watch;
mod write_times;

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub use copier::{Copier, HELPER_NAME, Lease, Overwrite, WINDOW};
pub use fetch::Way;
pub use files::{Files, Handle};
pub use liveness::sync_all;
pub use os::OsDisk;
pub use page_cache::PageCache;
pub use power_loss::{accept_power_loss, check_outlives_power_loss, is_power_loss_accepted};

use crate::names::Name;
use crate::ring::{InTurn, Queue};

/// Background writes go to the disk this many bytes at a time, since a record's sync can queue
/// behind them.
pub const STEP_BYTES: u64 = 256 << 10;

/// The unit in which the kernel caches files.
pub const PAGE: u64 = 4096;

/// One store's directory. Paths are relative to it, and the empty path is the directory itself.
pub trait Disk: Send + Sync {
    /// Where the directory is, for messages.
    fn location(&self) -> &Path;
    /// Opens a file.
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>>;
    /// Opens a file for reading, if that can be done without waiting for the device.
    fn open_resident(&self, _path: &Path) -> Option<Box<dyn File>> {
        None
    }
    /// A way for the reads of a [ring](crate::ring) to the device. One that `is_bound` must stay on
    /// the thread that first uses it, and is cheaper.
    fn queue(&self, _is_bound: bool) -> Box<dyn Queue> {
        Box::<InTurn>::default()
    }
    /// Makes a directory if it is missing. The store's own directory is durable when this returns;
    /// any other needs a [`sync_dir`](Self::sync_dir) of its parent. A file system that is unfit for
    /// a store gives [`InvalidInput`](io::ErrorKind::InvalidInput).
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    /// The names in a directory, in no set order.
    fn list(&self, path: &Path) -> io::Result<Vec<String>>;
    /// A file's length.
    fn size(&self, path: &Path) -> io::Result<u64>;
    /// Notes, in this machine's memory only, that it has just written a file. The note on the last
    /// such file lasts as long as this disk, and any other until memory is short.
    fn note_written_here(&self, _path: &Path) {}
    /// How long a file has been as it is, if it was [written here](Self::note_written_here), and
    /// otherwise zero. No copy or volume can carry that along. It has no limit where files have no times.
    fn unchanged_for(&self, _path: &Path) -> Duration {
        Duration::MAX
    }
    /// Gives back any space that a file has [booked](File::book) past its end. Nothing may change
    /// the file's length meanwhile.
    fn unbook(&self, _path: &Path) {}
    /// Gives a file a new name in one step, in place of any file with that name.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Lets whoever may open `from` open `to`.
    fn copy_permissions(&self, _from: &Path, _to: &Path) -> io::Result<()> {
        Ok(())
    }
    /// Removes a file's name. Open handles keep working.
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Makes a directory's entries durable, unless its file system fails meanwhile. Callers use
    /// `sync_dir_checked`.
    fn sync_dir(&self, path: &Path) -> io::Result<()>;
    /// As [`File::check_alive`], for a directory.
    fn check_alive(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }
    /// False if a directory is seen to take no changes. This never causes a write, as
    /// [`check_alive`](Self::check_alive) does to the journal of an idle file system.
    fn looks_writable(&self, _path: &Path) -> bool {
        true
    }
    /// False if the device fails a read of the start of a file, whatever the cache holds.
    fn looks_attached(&self, _path: &Path) -> bool {
        true
    }
    /// The file system's size and free space.
    fn space(&self) -> io::Result<Space>;
    /// How the kernel's cache of files stands. `None` if it does not say.
    fn page_cache(&self) -> Option<PageCache> {
        None
    }
    /// The memory that this process and the kernel's cache of its files may take together.
    fn memory(&self) -> u64 {
        u64::MAX
    }
    /// Whether a sync that takes new blocks may also have to commit a journal.
    fn may_have_journal(&self) -> bool {
        true
    }
    /// Ties this disk, for good, to the directory that is now at its location. Once the location
    /// leads elsewhere, this and every change fail. A directory that is unfit for a store, or lost
    /// in that way, gives [`InvalidInput`](io::ErrorKind::InvalidInput).
    fn claim(&self) -> io::Result<()> {
        Ok(())
    }
    /// Starts to watch the claimed directory for changes that do not come through this disk, until
    /// the watch is dropped. `None` if nothing else can change it.
    fn watch(&self) -> io::Result<Option<Arc<dyn Watch>>> {
        Ok(None)
    }
    /// A cheaper way to write small pieces of many files, if the watched directory allows one.
    fn copier(&self) -> Option<Arc<Copier>> {
        None
    }
    /// How long the locks of a killed writer may last. A child that it was starting, as it does its
    /// [`Copier`], has them until that calls `exec`.
    fn lock_patience(&self) -> Duration {
        Duration::ZERO
    }
    /// Returns once no [`Copier`] of an earlier writer can write to the claimed directory.
    fn outwait_helpers(&self) -> io::Result<()> {
        Ok(())
    }
    /// Makes the claimed directory's files durable and its own, if another program has copied them.
    /// Only its one writer may call this.
    fn adopt(&self) -> io::Result<()> {
        Ok(())
    }
    /// What the promises assume of the file system, and is known not to hold here.
    fn unmet_assumptions(&self) -> Vec<String> {
        Vec::new()
    }
}

/// A watch on a store's directory. Once it has found a disturbance, the disk refuses every change
/// that could reach another writer's files.
pub trait Watch: Send + Sync {
    /// Says what was removed, moved or replaced before this call, if anything was.
    fn look(&self) -> Option<&str>;
    /// Takes a segment of the commit log that something else may have written to before the last look.
    fn take_written(&self) -> Option<Name>;
    /// Whether a write can go unreported for good.
    fn may_miss_writes(&self) -> bool;
}

/// An open file. Dropping it releases its locks.
pub trait File: Send + Sync {
    /// Reads some bytes at `offset`; 0 at the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Fills `buffer` from `offset` and says true, if that needs no wait for the device.
    fn read_resident(&self, _buffer: &mut [u8], _offset: u64) -> bool {
        false
    }
    /// The system's descriptor, if reading that is all that [`read_at`](Self::read_at) does.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
    /// Hints that `range` is about to be read, so that the device gets one request for all of it.
    fn prefetch(&self, _range: Range<u64>) {}
    /// Writes some of `bytes` at `offset`, and says how many.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize>;
    /// Makes the contents and length durable. After an error, the bytes written since the last
    /// good sync may never reach the disk, whatever later syncs say. A file system that fails
    /// meanwhile may give no error, so callers use `sync_checked`.
    fn sync(&self) -> io::Result<()>;
    /// Fails if the file system has shut down or turned read-only. It changes nothing.
    fn check_alive(&self) -> io::Result<()> {
        Ok(())
    }
    /// Sends a range to the disk, so that the next sync has less to do. It makes nothing durable,
    /// and an error here means what one from a sync does.
    fn write_back(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
    /// The length.
    fn size(&self) -> io::Result<u64>;
    /// The space that it takes, which holes do not.
    fn allocated(&self) -> io::Result<u64> {
        self.size()
    }
    /// Cuts the file, or extends it with a hole.
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Turns a range into a hole, which reads as zeros. It keeps the length and needs no space.
    /// Pages that a failed write-back left in the cache may stay: see [`Handle::blank`].
    fn punch(&self, range: Range<u64>) -> io::Result<()>;
    /// Extends the file to `size` and takes the space for it.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Hints that the file will grow to `size`, so that it can lie in one piece. The length stays.
    fn book(&self, _size: u64) {}
    /// Hints that the file's clean pages need not stay cached.
    fn uncache(&self);
    /// The same for `range` alone, which takes time in proportion.
    fn uncache_range(&self, _range: Range<u64>) {}
    /// Hints that reads and writes should bypass the cache. From then on, their offsets, lengths and
    /// addresses must be multiples of [`PAGE`].
    fn bypass_cache(&self) {}
    /// Hints that the pages of `range` are in use, so that memory is taken from others first.
    fn keep_cached(&self, _range: Range<u64>) {}
    /// Locks or unlocks a byte range for this handle, without waiting. False if another handle's
    /// lock is in the way. An exclusive lock needs a writable handle.
    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool>;
    /// Where another handle's exclusive lock that overlaps `range` starts, if there is one.
    fn exclusive_lock_start(&self, range: Range<u64>) -> io::Result<Option<u64>>;
}

impl dyn Disk + '_ {
    /// Whether there is a directory at `path`. A disk that cannot say gives an error.
    pub fn has_dir(&self, path: &Path) -> crate::Result<bool> {
        use io::ErrorKind::{NotADirectory, NotFound};
        match self.list(path) {
            Ok(_) => Ok(true),
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
            Err(error) => Err(crate::Error::Io { file: path.into(), source: error.into() }),
        }
    }

    /// [`sync_dir`](Disk::sync_dir), which counts only if the file system is alive after it.
    pub fn sync_dir_checked(&self, path: &Path) -> io::Result<()> {
        self.sync_dir(path).and_then(|()| self.check_alive(path))
    }
}

impl dyn File + '_ {
    /// [`sync`](File::sync), which counts only if the file system is alive after it.
    pub fn sync_checked(&self) -> io::Result<()> {
        self.sync().and_then(|()| self.check_alive())
    }
}

/// How to open a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    /// Strictly for reading.
    Read,
    /// For reading and writing; it must exist.
    Write,
    /// As `Write`, but a missing file is made. An existing one keeps its contents.
    Create,
    /// As `Create`, but only its owner may open a new file.
    CreatePrivate,
}

/// What [`File::try_lock`] should leave on a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lock {
    /// No lock.
    None,
    /// A lock that other shared locks may overlap.
    Shared,
    /// A lock that nothing may overlap.
    Exclusive,
}

/// A file system's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// Bytes in all.
    pub total: u64,
    /// Bytes that an unprivileged process may still use.
    pub free: u64,
    /// Inodes in all, or 0 if the file system sets no limit.
    pub inodes: u64,
    /// Inodes that an unprivileged process may still use.
    pub free_inodes: u64,
}
