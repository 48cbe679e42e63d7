//! A writer's hold on one directory.
//!
//! A path can come to mean another directory at any time. So a writer opens its directory once,
//! and reaches every file through that descriptor. It also keeps the `lock` file's inode, which
//! stands for the store: a directory that is emptied and filled again has another.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, OFlags, Stat, fstat, open, openat, stat, statat};
use rustix::io::Errno;

use super::adopt::drop_shared_lock;
use super::file_system::FileSystem;
use super::power_loss::{self, Doubt};
use crate::names::{Dir, Name};

pub(super) struct Claim {
    dir: OwnedFd,
    /// Open so that no other file can get its inode's number.
    _lock: OwnedFd,
    pub lock_name: Name,
    lock_inode: (u64, u64),
    lock_path: PathBuf,
    pub file_system: FileSystem,
    /// To be settled before the first write.
    pub doubt: Option<Arc<Doubt>>,
}

impl Claim {
    /// Takes the directory that is now at `path`. A refusal leaves it as it was.
    pub fn take(path: &Path, lock_name: Name) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let dir = open(path, flags | OFlags::DIRECTORY, Mode::empty())?;
        let file_system = FileSystem::of(dir.as_fd())?;
        file_system.check_is_local()?;
        check_owner(dir.as_fd(), lock_name)?;
        let doubt = power_loss::vet(path)?.map(Arc::new);
        let device = fstat(&dir)?.st_dev;
        for folder in Dir::ALL.map(|folder| path.join(folder.path())) {
            if stat(&folder).is_ok_and(|found| found.st_dev != device) {
                power_loss::check_outlives_power_loss(&folder)?;
            }
        }
        drop_shared_lock(dir.as_fd(), lock_name)?;
        let lock = openat(&dir, lock_name.path(), flags | OFlags::CREATE, Mode::from(0o600))?;
        let lock_path = std::path::absolute(path.join(lock_name.path()))?;
        Ok(Self {
            dir,
            lock_name,
            lock_inode: inode(&fstat(&lock)?),
            _lock: lock,
            lock_path,
            file_system,
            doubt,
        })
    }

    pub fn dir(&self) -> BorrowedFd<'_> {
        self.dir.as_fd()
    }

    /// Fails if the path no longer leads to the store that was claimed. One call covers a move of
    /// the directory or of any above it, a changed link, and a mount on top.
    pub fn check(&self) -> io::Result<()> {
        let is_ours = match stat(&self.lock_path) {
            Ok(found) => inode(&found) == self.lock_inode,
            Err(Errno::NOENT | Errno::NOTDIR) => false,
            // A failing disk says nothing about the path, and the descriptor is safe to go on with.
            Err(_) => true,
        };
        let lost = "it or its `lock` file was removed, moved or replaced while in use; start again";
        if is_ours { Ok(()) } else { Err(refusal(lost.into())) }
    }

    /// Whether the path still leads to the directory, whatever has become of its `lock`.
    pub fn is_in_place(&self) -> bool {
        match (stat(self.lock_path.with_file_name(".")), fstat(&self.dir)) {
            (Ok(found), Ok(ours)) => inode(&found) == inode(&ours),
            _ => false,
        }
    }
}

/// An error that trying again will not end.
pub(super) fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, why)
}

fn inode(stat: &Stat) -> (u64, u64) {
    (stat.st_dev, stat.st_ino)
}

/// Keeps root out of another user's store, where it would leave files that the owner cannot write.
/// The lock's mode keeps everyone else out. A directory with no store yet speaks for itself.
fn check_owner(dir: BorrowedFd<'_>, lock_name: Name) -> io::Result<()> {
    let owner = match statat(dir, lock_name.path(), AtFlags::empty()) {
        Err(Errno::NOENT) => fstat(dir)?.st_uid,
        lock => lock?.st_uid,
    };
    if owner != 0 && rustix::process::geteuid().is_root() {
        return Err(refusal(format!(
            "it belongs to user {owner}, who could not write the files that root would make: run \
             this as that user (sudo -u '#{owner}'), or give the directory to root"
        )));
    }
    Ok(())
}
