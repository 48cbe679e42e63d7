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
    /// Held while the file is made or given up.
    changing: Mutex<()>,
}

impl Reserve {
    pub fn open(files: Arc<Files>) -> Result<Self> {
        let size = files.size(Name::Reserve)?.unwrap_or(0).into();
        Ok(Self { files, size, changing: Mutex::default() })
    }

    /// The bytes that it holds.
    pub fn size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    /// Makes it hold `size` bytes, but only if the disk can give it `margin` more.
    pub fn make(&self, size: u64, margin: u64) -> Result<()> {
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
