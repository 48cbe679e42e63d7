//! What a folder needs beyond object_store, since it may share its disk with the node.
//!
//! object_store writes `OBJECT` as a draft named `OBJECT#N`, and hides such names from every call.
//! Packs are drafted under the same names here.

use std::io;
use std::path::Path;

use shardroot_store::disk::{Disk, Mode, OsDisk};
use shardroot_store::observer::{Snapshot, TURN_BYTES};

pub struct Folder(OsDisk);

impl Folder {
    pub fn new(path: &str) -> Self {
        Self(OsDisk::new(path))
    }

    /// Writes an object whose name no one else uses, taking turns with the reads of `snapshot`.
    /// It appears whole and synced, but its name is durable only after [`sync`](Self::sync).
    pub fn put(&self, object: &str, bytes: &[u8], snapshot: &Snapshot) -> io::Result<()> {
        let (path, draft) = (Path::new(object), format!("{object}#1"));
        self.0.create_dir(path.parent().unwrap_or(path))?;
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
        snapshot.take_turn(|| file.sync())?;
        self.0.rename(draft.as_ref(), path)
    }

    /// The names and sizes of the files in `dir`. object_store leaves out one that it fails to look
    /// at, so a restore could take an older backup for the newest.
    pub fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        let mut found = Vec::new();
        for file in if_present(self.0.list(dir.as_ref()))?.unwrap_or_default() {
            let file = format!("{dir}/{file}");
            let size = if_present(self.0.size(file.as_ref()))
                .map_err(|error| io::Error::new(error.kind(), format!("{file}: {error}")))?;
            found.extend(size.map(|size| (file, size)));
        }
        Ok(found)
    }

    /// Makes the names in `dir` durable.
    pub fn sync(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir.as_ref())?;
        self.0.sync_dir("".as_ref())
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

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
