//! Makes a directory that other programs have copied fit to be written.
//!
//! A writer relies on two things that `cp`, `mv` and `rsync` do not give: that the files which it
//! finds are durable, and that no other directory has them. See journal/storage/copied-stores.md.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{
    Advice, AtFlags, FileType, FlockOperation, Mode, OFlags, fadvise, fcntl_lock, fstat, openat,
    renameat, statat, syncfs, unlinkat,
};

use super::{liveness, sync_all};
use crate::names::{Dir, Name};

/// With more files than this, one sync of the whole file system is the quicker way.
const MOST_SYNCS: usize = 1024;

/// A file's own copy, before it takes that file's name.
const UNSHARED: &str = "unshared";

/// A name in one of the store's folders.
pub(super) struct Entry {
    path: PathBuf,
    name: Option<Name>,
}

impl Entry {
    pub fn new(dir: Dir, text: &str) -> Self {
        Self { path: dir.path().join(text), name: Name::parse(dir, text) }
    }

    fn generation(&self) -> Option<u64> {
        match self.name? {
            Name::Manifest(generation) | Name::ManifestTwin(generation) => Some(generation),
            _ => None,
        }
    }

    /// The others may stay shared. A manifest must, since readers' pins are locks on its inode.
    fn may_be_written(&self) -> bool {
        self.generation().is_none()
            && !matches!(self.name, None | Some(Name::Table { .. } | Name::Lock | Name::SecondLock))
    }
}

/// Takes over all that `list` finds in `top`. The caller holds the writer's lock. It changes nothing, and
/// syncs nothing, in a store that was last written here and has no hard links.
pub(super) fn adopt(
    top: BorrowedFd<'_>,
    list: impl Fn(Dir) -> io::Result<Vec<Entry>>,
) -> io::Result<()> {
    // There may be 200,000 tables, and they matter only in a copy.
    let mut entries = Vec::new();
    for dir in Dir::ALL.into_iter().chain([Dir::Staging]).filter(|&dir| dir != Dir::Tables) {
        entries.extend(list(dir)?);
    }
    let newest = entries.iter().filter_map(|it| Some((it.generation()?, &it.path))).max();
    let mut is_copy = newest.is_some_and(|(_, path)| !is_stamped(top, path).unwrap_or(false));
    for Entry { path, .. } in entries.iter().filter(|it| it.may_be_written()) {
        if is_shared(top, path) {
            is_copy = true;
            unshare(top, path).map_err(|error| {
                _ = unlinkat(top, path.with_file_name(UNSHARED), AtFlags::empty());
                let why = "has another hard link, and could not be copied to end that";
                io::Error::new(error.kind(), format!("{} {why}: {error}", path.display()))
            })?;
        }
    }
    if is_copy {
        entries.extend(list(Dir::Tables)?);
        sync(top, &entries)?;
    }
    Ok(())
}

/// Marks the manifest at `path` as written here, by the nanoseconds of its time of change. No copy
/// of it passes for that. A file system that loses the stamp costs each open a sync.
pub(super) fn stamp(top: BorrowedFd<'_>, path: &Path) -> io::Result<()> {
    let file = open(top, path)?;
    let found = file.metadata()?;
    let seconds = found.mtime().try_into().unwrap_or(0);
    file.set_modified(UNIX_EPOCH + Duration::new(seconds, stamp_of(top, &found)?))
}

fn is_stamped(top: BorrowedFd<'_>, path: &Path) -> io::Result<bool> {
    let found = open(top, path)?.metadata()?;
    // While it is shared, an earlier open may have died between its renames and its syncs.
    Ok(found.nlink() == 1 && found.mtime_nsec() == i64::from(stamp_of(top, &found)?))
}

fn stamp_of(top: BorrowedFd<'_>, file: &Metadata) -> io::Result<u32> {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let identity = [fstat(top)?.st_ino, file.ino(), born.unwrap_or_default().as_nanos() as u64];
    let hash = blake3::hash(identity.map(u64::to_le_bytes).as_flattened());
    Ok(u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) % 1_000_000_000)
}

/// Gives up a `lock` that another directory has too, unless a writer holds it.
pub(super) fn drop_shared_lock(top: BorrowedFd<'_>, lock: Name) -> io::Result<()> {
    let path = lock.path();
    if is_shared(top, &path) {
        let lock = openat(top, &path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        let is_free = fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive).is_ok();
        if is_free && is_shared(top, &path) {
            unlinkat(top, &path, AtFlags::empty())?;
        }
    }
    Ok(())
}

fn is_shared(top: BorrowedFd<'_>, path: &Path) -> bool {
    statat(top, path, AtFlags::empty())
        .is_ok_and(|it| it.st_nlink > 1 && FileType::from_raw_mode(it.st_mode).is_file())
}

fn unshare(top: BorrowedFd<'_>, path: &Path) -> io::Result<()> {
    let (mut shared, draft) = (open(top, path)?, path.with_file_name(UNSHARED));
    // One that a crash left may be shared itself.
    _ = unlinkat(top, &draft, AtFlags::empty());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut own = File::from(openat(top, &draft, flags, Mode::from(0o600))?);
    io::copy(&mut shared, &mut own)?;
    own.set_permissions(shared.metadata()?.permissions())?;
    sync_all(&own)?;
    Ok(renameat(top, &draft, top, path)?)
}

/// Makes the `entries` durable, and every name that leads to them. What cannot be opened is left
/// for recovery to judge.
fn sync(top: BorrowedFd<'_>, entries: &[Entry]) -> io::Result<()> {
    let dir = open(top, Path::new("."))?;
    if entries.len() > MOST_SYNCS {
        syncfs(&dir)?;
        return liveness::check(&dir);
    }
    let files = entries.iter().filter_map(|entry| open(top, &entry.path).ok());
    let is_stored = |it: &File| it.metadata().is_ok_and(|it| it.is_file() || it.is_dir());
    for file in files.filter(is_stored).chain(std::iter::successors(Some(dir), parent)) {
        // The next open must not find in the cache what this one failed to write.
        sync_all(&file).inspect_err(|_| _ = fadvise(&file, 0, None, Advice::DontNeed))?;
    }
    Ok(())
}

/// The directory above `dir`, if that is on the same file system and takes changes.
fn parent(dir: &File) -> Option<File> {
    let above = open(dir.as_fd(), Path::new("..")).ok()?;
    let [ours, theirs] = [dir.metadata().ok()?, above.metadata().ok()?];
    let is_above = theirs.dev() == ours.dev() && theirs.ino() != ours.ino();
    (is_above && liveness::check(&above).is_ok()).then_some(above)
}

fn open(dir: BorrowedFd<'_>, path: &Path) -> io::Result<File> {
    // A pipe that somebody left in the directory must not hold the open up.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    Ok(openat(dir, path, flags, Mode::empty())?.into())
}
