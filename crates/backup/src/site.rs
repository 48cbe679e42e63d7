//! The directory that a restore fills.
//!
//! The store is built in its subdirectory `restoring`, and moved up with its manifests last. So the
//! directory never holds a store at any root but the one that was asked for.

use std::path::{Path, PathBuf};
use std::{fs, io};

use shardroot_store::disk::{Files, Handle};
use shardroot_store::env::Env;
use shardroot_store::format::{Dir, Label, Name};
use shardroot_store::image::WORKSHOP;

use crate::{Error, Result};

/// An empty file in a store that was restored to a time or a `seq`, and not to a backup as a whole.
pub const CHOSEN: &str = "chosen";

/// A directory that is empty but for an unfinished restore. It is locked against writers.
pub struct Site {
    dir: PathBuf,
    workshop: PathBuf,
    files: Files,
    _lock: Handle,
}

impl Site {
    /// Checks that `dir` can be used, and changes nothing. True if an earlier try has moved a whole
    /// store up, and left only its workshop to remove.
    pub fn inspect(dir: &Path) -> Result<bool> {
        let entries = match fs::read_dir(dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            entries => entries.map_err(failed(dir))?,
        };
        // What an interrupted restore leaves: the parts that it moved up, until the last has moved.
        let moving = dir.join(WORKSHOP).join(Dir::Manifests.path()).exists();
        if !moving && dir.join(WORKSHOP).exists() && dir.join(Dir::Manifests.path()).exists() {
            return Ok(true);
        }
        for entry in entries {
            let name = PathBuf::from(entry.map_err(failed(dir))?.file_name());
            let moved = moving && parts().any(|part| part == name);
            if !moved
                && ![WORKSHOP, "lock", "lost+found"].iter().any(|ours| name == Path::new(ours))
            {
                return Err(Error::Invalid(format!(
                    "{} is not empty (it has {}): restore into a new or empty directory",
                    dir.display(),
                    name.display()
                )));
            }
        }
        Ok(false)
    }

    /// Takes `dir` as it is.
    pub fn lock(dir: &Path) -> Result<Self> {
        let files = Files::new(Env::os(dir).disk, 1);
        files.disk().create_dir(Path::new("")).map_err(failed(dir))?;
        let lock = files.lock_writer()?;
        Ok(Self { dir: dir.into(), workshop: dir.join(WORKSHOP), files, _lock: lock })
    }

    /// Takes `dir`, and keeps what an earlier try staged there.
    pub fn claim(dir: &Path) -> Result<Self> {
        let site = Self::lock(dir)?;
        if Self::inspect(dir)? {
            let why = format!("another restore into {} finished first", dir.display());
            return Err(Error::Invalid(why));
        }
        // Past staging, an earlier try has a store that may be beyond the root that is wanted now.
        let inner = Files::new(site.env().disk, 1);
        if !inner.list(Dir::Commits)?.is_empty() || !inner.list(Dir::Manifests)?.is_empty() {
            parts().try_for_each(|part| remove(&dir.join(part)))?;
            site.files.sync_dir(Dir::Top)?;
            remove(&site.workshop)?;
        }
        Ok(site)
    }

    /// Where to build the store.
    pub fn env(&self) -> Env {
        Env::os(&self.workshop)
    }

    /// Makes the closed store that was built the directory's own.
    pub fn finish(self, label: Option<Label>, is_chosen: bool) -> Result<()> {
        if is_chosen {
            let mark = self.workshop.join(CHOSEN);
            fs::File::create(&mark).map_err(failed(&mark))?;
        }
        let optional = [Name::Reserve.path(), Name::Label.path(), CHOSEN.into()];
        label.iter().try_for_each(|label| label.write(&Files::new(self.env().disk, 1)))?;
        for part in parts().chain([Dir::Manifests.path().into()]) {
            let from = self.workshop.join(&part);
            // A nearly full disk has no reserve, and a store of no cluster has no label.
            if !optional.contains(&part) || from.exists() {
                fs::rename(&from, self.dir.join(part)).map_err(failed(&from))?;
            }
            self.files.sync_dir(Dir::Top)?;
        }
        self.clear_up()
    }

    /// Removes the workshop, once the store has left it.
    pub fn clear_up(self) -> Result<()> {
        remove(&self.workshop)?;
        Ok(self.files.sync_dir(Dir::Top)?)
    }
}

/// What is moved up before the manifests.
fn parts() -> impl Iterator<Item = PathBuf> {
    let dirs = [Dir::Commits, Dir::Logs, Dir::Tables].map(|dir| dir.path().into());
    dirs.into_iter()
        .chain([Name::Reserve, Name::Label, Name::Watermark].map(Name::path))
        .chain([CHOSEN.into()])
}

fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failed(path)(error)),
        _ => Ok(()),
    }
}

fn failed(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| shardroot_store::Error::Io { file: path.into(), source: source.into() }.into()
}
