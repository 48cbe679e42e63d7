//! Stands in for inotify: remembers which file each name leads to, and looks again whenever the
//! name's directory may have changed.

#![expect(clippy::disallowed_methods, reason = "only a real disk has a census")]

use std::collections::BTreeMap;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, StatxTimestamp, openat, statx};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::names::{Dir, Name};

/// A directory with up to this many files is gone through at every look, if it may have changed.
const FEW: usize = 1024;
/// Each file beyond those puts the next time off by this much, which is ten times its cost.
const REST: Duration = Duration::from_micros(20);

type Time = (i64, u32);
/// An inode's number, and a time that tells it from a later file with that number.
type Identity = (u64, Time);

pub(super) struct Census(Vec<Folder>);

struct Folder {
    dir: Dir,
    files: BTreeMap<PathBuf, Identity>,
    /// When it had last changed at the last look, if any later change must get a later time.
    settled_at: Option<Time>,
    due: Instant,
}

fn time(stamp: StatxTimestamp) -> Time {
    (stamp.tv_sec, stamp.tv_nsec)
}

fn identity(top: BorrowedFd<'_>, path: &Path) -> Result<Identity, Errno> {
    // `cp` overwrites files in place. No store writes to its lock, so that gives a copy away.
    let is_lock = path == Name::Lock.path() || path == Name::SecondLock.path();
    let wanted = if is_lock { StatxFlags::MTIME } else { StatxFlags::BTIME };
    let found = statx(top, path, AtFlags::empty(), StatxFlags::INO | wanted)?;
    Ok((found.stx_ino, time(if is_lock { found.stx_mtime } else { found.stx_btime })))
}

/// When `dir` last changed, unless that is so recent that another change could get the same time.
fn settled_at(top: BorrowedFd<'_>, dir: Dir) -> Option<Time> {
    let now = clock_gettime(ClockId::RealtimeCoarse).tv_sec;
    let changed = statx(top, dir.path(), AtFlags::EMPTY_PATH, StatxFlags::CTIME).ok()?.stx_ctime;
    // The top has the lock, which can change with no change to its directory.
    (changed.tv_sec < now && dir != Dir::Top).then(|| time(changed))
}

impl Census {
    /// Notes each path in `dirs` that `is_needed`.
    pub fn take(
        top: BorrowedFd<'_>,
        dirs: impl Iterator<Item = Dir>,
        is_needed: impl Fn(Dir, &str) -> bool,
    ) -> io::Result<Self> {
        let mut folders = Vec::new();
        for dir in dirs {
            let flags = OFlags::RDONLY | OFlags::CLOEXEC;
            let opened = openat(top, Path::new(".").join(dir.path()), flags, Mode::empty())?;
            let mut files = BTreeMap::new();
            for entry in rustix::fs::Dir::new(opened)? {
                if let Some(name) = entry?.file_name().to_str().ok().filter(|it| is_needed(dir, it))
                {
                    let path = dir.path().join(name);
                    // Recovery says whether the store can do without one that has a bad inode.
                    files.extend(identity(top, &path).ok().map(|it| (path, it)));
                }
            }
            folders.push(Folder { dir, files, settled_at: None, due: Instant::now() });
        }
        Ok(Self(folders))
    }

    /// Notes what `path` leads to after the store's own change. Only one that `replaces` the file
    /// excuses a difference.
    pub fn note(&mut self, top: BorrowedFd<'_>, path: &Path, replaces: bool) {
        let is_parent = |folder: &&mut Folder| Some(folder.dir.path()) == path.parent();
        let Some(Folder { files, .. }) = self.0.iter_mut().find(is_parent) else { return };
        if replaces {
            files.remove(path);
        }
        if let Ok(found) = identity(top, path) {
            files.entry(path.into()).or_insert(found);
        }
    }

    /// The paths that no longer lead to their files, but for those that the store is `changing`.
    pub fn lost(&mut self, top: BorrowedFd<'_>, changing: &[PathBuf]) -> Vec<PathBuf> {
        let (mut lost, now) = (Vec::new(), Instant::now());
        for folder in self.0.iter_mut().filter(|folder| folder.due <= now) {
            let settled_at = settled_at(top, folder.dir);
            if settled_at.is_some() && settled_at == folder.settled_at {
                continue;
            }
            folder.settled_at = settled_at;
            folder.due = now + REST * folder.files.len().saturating_sub(FEW) as u32;
            let is_lost = |path: &PathBuf, known: &mut Identity| match identity(top, path) {
                _ if changing.contains(path) => false,
                Ok(found) => found != *known,
                // A failing disk says nothing about the name.
                Err(error) => matches!(error, Errno::NOENT | Errno::NOTDIR),
            };
            lost.extend(folder.files.extract_if(.., is_lost).map(|(path, _)| path));
        }
        lost
    }
}
