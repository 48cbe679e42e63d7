//! Tries whether a folder takes a new file, as a commit, a flush or a checkpoint would need it to.

use std::io;
use std::path::PathBuf;

use super::{Files, Mode, PAGE};
use crate::names::Dir;
use crate::{Error, Result};

fn path_in(dir: Dir) -> PathBuf {
    dir.path().join("trial")
}

impl Files {
    /// Makes, writes and syncs a file in `dir`. It stays until [`end_trial`](Self::end_trial).
    /// Unlike other writes, this takes no room from the reserve.
    pub fn begin_trial(&self, dir: Dir) -> Result<()> {
        self.in_trial(dir, || {
            let file = self.disk().open(&path_in(dir), Mode::Create)?;
            file.write_at(&[1; PAGE as usize], 0)?;
            file.sync_checked().and_then(|()| self.disk().sync_dir_checked(dir.path()))
        })
    }

    /// Removes that file, if it is there.
    pub fn end_trial(&self, dir: Dir) -> Result<()> {
        self.in_trial(dir, || match self.disk().remove(&path_in(dir)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        })
    }

    /// Whether a trial of `dir` is known to have begun and not ended, perhaps in an earlier process.
    pub fn is_on_trial(&self, dir: Dir) -> bool {
        self.disk().size(&path_in(dir)).is_ok()
    }

    fn in_trial(&self, dir: Dir, calls: impl FnOnce() -> io::Result<()>) -> Result<()> {
        let failed = |source: io::Error| Error::Io { file: path_in(dir), source: source.into() };
        self.writes.during(calls).map_err(failed)
    }
}
