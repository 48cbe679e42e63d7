//! What a folder needs beyond object_store, since it may share its disk with the node.
//!
//! All writes are made here. object_store would make a missing folder again, so if its volume were
//! unmounted, backups would go on unnoticed on the disk beneath. `OBJECT` is written as a draft named
//! `OBJECT#N`, which is a name that object_store hides from every call.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use shardroot_store::disk::{Disk, File, Lock, Mode, OsDisk, check_outlives_power_loss};
use shardroot_store::observer::{Snapshot, TURN_BYTES};

const LOCK: &str = "full.lock";

/// With the device and inode that its path led to at first.
pub struct Folder(OsDisk, Option<(u64, u64)>);

impl Folder {
    pub fn new(path: &str) -> Self {
        Self(OsDisk::new(path), identity(path.as_ref()))
    }

    /// Writes an object durably and in one step. `name` links or renames its draft.
    pub fn put(
        &self,
        object: &str,
        bytes: &[u8],
        name: fn(PathBuf, PathBuf) -> io::Result<()>,
    ) -> io::Result<()> {
        let (dir, root) = (self.make_dir_for(object)?, self.0.location());
        let draft =
            format!("{object}#{}", getrandom::u64().expect("Linux always has random bytes"));
        let mut file = fs::File::create_new(root.join(&draft))?;
        let written = file.write_all(bytes).and_then(|()| shardroot_store::disk::sync_all(&file));
        let named = written.and_then(|()| name(root.join(&draft), root.join(object)));
        self.remove(&draft)?;
        named.and_then(|()| self.sync(dir))
    }

    /// As [`put`](Self::put), but it fails if the object exists.
    pub fn put_new(&self, object: &str, bytes: &[u8]) -> io::Result<()> {
        self.put(object, bytes, |draft, name| match fs::hard_link(&draft, &name) {
            // NFS has only links for this, and exFAT has only this rename.
            Err(error) if has_no_such_call(&error) => {
                let renamed = renameat_with(CWD, draft, CWD, name, RenameFlags::NOREPLACE);
                renamed.map_err(io::Error::from).map_err(|error| match has_no_such_call(&error) {
                    true => io::Error::other(format!(
                        "its file system has neither hard links nor a rename that refuses to \
                         replace ({error}), so use another"
                    )),
                    false => error,
                })
            }
            linked => linked,
        })
    }

    /// The bytes that it has room for, if its file system can say.
    pub fn room(&self) -> Option<u64> {
        self.0.space().ok().filter(|space| space.total > 0).map(|space| space.free)
    }

    /// Replaces an object by fewer `bytes`, durably. On a full volume only its length changes in one
    /// step, so that must be all that a reader goes by.
    pub fn shrink(&self, object: &str, bytes: &[u8]) -> io::Result<()> {
        match self.put(object, bytes, fs::rename) {
            Err(error) if is_full(&error) => {
                let mut file =
                    fs::File::options().write(true).open(self.0.location().join(object))?;
                file.set_len(bytes.len() as u64)?;
                // Even a write in place needs room on some file systems.
                file.write_all(bytes).ok();
                shardroot_store::disk::sync_all(&file)
            }
            put => put,
        }
    }

    /// Makes the directory that `object` lies in, but never the place's own folder, nor one in
    /// the folder that an unmounted volume has left at its path. Every write begins here.
    fn make_dir_for<'a>(&self, object: &'a str) -> io::Result<&'a str> {
        let (dir, _) = object.split_once('/').expect("every object lies in a directory");
        let root = self.0.location();
        self.expect_mounted(dir)?;
        check_outlives_power_loss(root)?;
        match fs::create_dir(root.join(dir)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(dir),
        }
    }

    /// Fails if the directory that `path` begins with is absent because the whole folder has gone.
    pub fn expect_mounted(&self, path: &str) -> io::Result<()> {
        let (root, dir) = (self.0.location(), path.split_once('/').map_or(path, |(dir, _)| dir));
        match root.join(dir).exists() || identity(root) == self.1 {
            true => Ok(()),
            false => Err(io::Error::other("that folder has gone: is its volume mounted?")),
        }
    }

    /// Holds `lock` until the file is dropped. `None` if another holder is in the way.
    ///
    /// It is on a plain file, since a network file system keeps a directory's locks to one machine.
    pub fn try_lock(&self, lock: Lock) -> io::Result<Option<Box<dyn File>>> {
        // It fails if the file is there, or cannot be given away.
        self.make_lock_file().ok();
        let open = |mode| self.0.open(LOCK.as_ref(), mode);
        // Another user's file will do for a shared lock.
        let file = open(Mode::Create).or_else(|_| open(Mode::Read))?;
        Ok(file.try_lock(lock, 0..1)?.then_some(file))
    }

    /// An exclusive lock needs write access, so the file takes the folder's, whoever makes it.
    fn make_lock_file(&self) -> io::Result<()> {
        let root = self.0.location();
        let (file, folder) = (fs::File::create_new(root.join(LOCK))?, root.metadata()?);
        file.set_permissions(fs::Permissions::from_mode(0o644 | folder.mode() & 0o022))?;
        fchown(&file, None, Some(folder.gid()))?;
        fchown(&file, Some(folder.uid()), None)
    }

    /// Writes an object whose name no one else uses, taking turns with the reads of `snapshot`.
    /// It appears whole and synced, but its name is durable only after [`sync`](Self::sync).
    pub fn put_pack(&self, object: &str, bytes: &[u8], snapshot: &Snapshot) -> io::Result<()> {
        let draft = format!("{object}#1");
        self.make_dir_for(object)?;
        let written = self.write_in_turns(&draft, bytes, snapshot);
        let named = written.and_then(|()| self.0.rename(draft.as_ref(), Path::new(object)));
        // On a full volume, the draft has taken the last of the room.
        named.inspect_err(|_| drop(self.remove(&draft)))
    }

    fn write_in_turns(&self, draft: &str, bytes: &[u8], snapshot: &Snapshot) -> io::Result<()> {
        let file = self.0.open(draft.as_ref(), Mode::Create)?;
        let mut at = 0;
        while at < bytes.len() {
            let step = &bytes[at..bytes.len().min(at + TURN_BYTES)];
            let end = match file.write_at(step, at as u64)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => at + written,
            };
            snapshot.take_turn(|| file.write_back(at as u64..end as u64))?;
            // The next step takes the same pages again, so the page cache does not grow.
            file.uncache();
            at = end;
        }
        snapshot.take_turn(|| file.sync_checked())
    }

    /// The names and sizes of the `wanted` files in `dir`. object_store leaves out one that it fails
    /// to look at, so a restore could take an older backup for the newest.
    pub fn list(&self, dir: &str, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<(String, u64)>> {
        let mut found = Vec::new();
        for entry in if_present(fs::read_dir(self.0.location().join(dir)))?.into_iter().flatten() {
            let name = entry?.file_name().into_string().map(|name| format!("{dir}/{name}"));
            let Some(file) = name.ok().filter(|file| wanted(file)) else { continue };
            let size = if_present(self.0.size(file.as_ref()))
                .map_err(|error| io::Error::new(error.kind(), format!("{file}: {error}")))?;
            found.extend(size.map(|size| (file, size)));
        }
        self.expect_mounted(dir).map(|()| found)
    }

    /// Makes the names in `dir` durable.
    pub fn sync(&self, dir: &str) -> io::Result<()> {
        let disk: &dyn Disk = &self.0;
        disk.sync_dir_checked(dir.as_ref())?;
        disk.sync_dir_checked("".as_ref())
    }

    /// Removes the drafts that killed puts left in `dir`, of the objects that are `abandoned`.
    pub fn remove_drafts(&self, dir: &str, abandoned: impl Fn(&str) -> bool) -> io::Result<()> {
        let mut files = self.0.list(dir.as_ref())?.into_iter().map(|file| format!("{dir}/{file}"));
        files.try_for_each(|file| match file.split_once('#') {
            Some((object, _)) if abandoned(object) => self.remove(&file),
            _ => Ok(()),
        })
    }

    /// Removes a file, if it is there.
    pub fn remove(&self, file: &str) -> io::Result<()> {
        if_present(self.0.remove(file.as_ref())).map(drop)
    }
}

fn identity(folder: &Path) -> Option<(u64, u64)> {
    // The dot has an automounter mount it first.
    folder.join(".").metadata().ok().map(|it| (it.dev(), it.ino()))
}

fn has_no_such_call(error: &io::Error) -> bool {
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL))
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_made_in_a_folder_that_has_taken_the_places_path() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("place");
        fs::create_dir(&path).unwrap();
        let folder = Folder::new(path.to_str().unwrap());
        fs::rename(&path, dir.path().join("gone")).unwrap();
        fs::create_dir(&path).unwrap();
        assert!(folder.put("packs/one", b"", fs::rename).is_err());
        assert_eq!(fs::read_dir(path).unwrap().count(), 0);
    }
}
