//! A file that holds some space back, for when something else fills the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::Name;

pub(super) struct Reserve {
    files: Arc<Files>,
    exists: AtomicBool,
    /// Held while the file is made or given up.
    changing: Mutex<()>,
}

impl Reserve {
    pub fn open(files: Arc<Files>) -> Result<Self> {
        let exists = files.size(Name::Reserve)?.is_some_and(|size| size > 0).into();
        Ok(Self { files, exists, changing: Mutex::default() })
    }

    pub fn exists(&self) -> bool {
        self.exists.load(Ordering::Relaxed)
    }

    pub fn make(&self, size: u64) -> Result<()> {
        let _changing = self.changing.lock();
        let made = self.files.open(Name::Reserve, Mode::Create)?.allocate(size.max(1));
        made.inspect_err(|_| self.remove())?;
        self.exists.store(true, Ordering::Relaxed);
        Ok(())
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
            Ok(()) => self.exists.store(false, Ordering::Relaxed),
            Err(error) => tracing::warn!(%error, "could not give up the reserve"),
        }
    }
}
