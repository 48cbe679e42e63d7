//! A file that holds some space back, for when something else fills the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::Name;

pub(super) struct Reserve {
    files: Arc<Files>,
    size: AtomicU64,
    /// See [`size_of`].
    is_usable: bool,
    /// Held while the file is made or given up.
    changing: Mutex<()>,
}

/// What a file of spare room holds. `None` if it has a bad inode: this run then does without it.
pub(super) fn size_of(files: &Files, name: Name) -> Result<Option<u64>> {
    match files.size(name) {
        Err(error) if error.is_unreadable() => {
            tracing::warn!(%error, "a disk that something else fills may stop this store");
            Ok(None)
        }
        size => Ok(Some(size?.unwrap_or(0))),
    }
}

impl Reserve {
    pub fn open(files: Arc<Files>) -> Result<Self> {
        let found = size_of(&files, Name::Reserve)?;
        let (size, is_usable) = (found.unwrap_or(0).into(), found.is_some());
        Ok(Self { files, size, is_usable, changing: Mutex::default() })
    }

    /// The bytes that it holds.
    pub fn size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    /// Makes it hold `size` bytes, but only if the disk can give it `margin` more.
    pub fn make(&self, size: u64, margin: u64) -> Result<()> {
        if !self.is_usable {
            return Ok(());
        }
        let _changing = self.changing.lock();
        let file = self.files.open(Name::Reserve, Mode::Create)?;
        let mut made = file.allocate(size + margin);
        if margin > 0 {
            made = made.and_then(|()| file.set_size(size));
        }
        match made {
            Ok(()) => self.size.store(size, Ordering::Relaxed),
            Err(_) if self.size() > 0 && file.set_size(self.size()).is_ok() => {}
            Err(_) => self.remove(),
        }
        made
    }

    pub fn give_up(&self) {
        let _changing = self.changing.lock();
        self.remove();
    }

    fn remove(&self) {
        // Emptied as well as removed: a reader that has it open would keep its space.
        let emptied = self
            .files
            .try_open(Name::Reserve, Mode::Write)
            .map(|file| file.map(|file| file.set_size(0)));
        match emptied.and_then(|_| self.files.remove(Name::Reserve)) {
            Ok(()) => self.size.store(0, Ordering::Relaxed),
            Err(error) => tracing::warn!(%error, "could not give up the reserve"),
        }
    }
}
