//! Keeps a full disk from stopping open, reads and deletes.
//!
//! Commits that add data are refused while free space is below a floor, which leaves room for
//! checkpoints and compaction. In case something else takes that room too, a reserve file holds
//! some more, and is given up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::Result;
use crate::disk::{Files, Mode, Space};
use crate::format::Name;

pub(crate) struct SpaceGuard {
    files: Arc<Files>,
    has_reserve: AtomicBool,
}

fn floor(space: Space) -> u64 {
    (space.total / 16).min(128 << 20)
}

fn reserve(space: Space) -> u64 {
    (space.total / 16).min(16 << 20)
}

impl SpaceGuard {
    pub fn new(files: Arc<Files>) -> Result<Self> {
        let has_reserve = files.size(Name::Reserve)?.is_some_and(|size| size > 0).into();
        Ok(Self { files, has_reserve })
    }

    /// Whether commits that add data must be refused. It gives up the reserve if that is needed.
    pub fn is_full(&self) -> bool {
        // With no answer, let the writes themselves tell.
        let Ok(space) = self.files.space() else { return false };
        let has_reserve = self.has_reserve.load(Ordering::Relaxed);
        if has_reserve && space.free < reserve(space) / 2 {
            self.give_up_reserve();
        }
        space.free < floor(space) + if has_reserve { 0 } else { reserve(space) }
    }

    pub fn give_up_reserve(&self) {
        // Emptied as well as removed: a reader that has it open would keep its space.
        let emptied = self
            .files
            .try_open(Name::Reserve, Mode::Write)
            .map(|file| file.map(|file| file.set_size(0)));
        match emptied.and_then(|_| self.files.remove(Name::Reserve)) {
            Ok(()) => self.has_reserve.store(false, Ordering::Relaxed),
            Err(error) => tracing::warn!(%error, "could not give up the reserve"),
        }
    }

    /// Makes the reserve, if it is missing and there is room.
    pub fn restore_reserve(&self) -> Result<()> {
        if !self.has_reserve.load(Ordering::Relaxed) && !self.is_full() {
            let size = reserve(self.files.space()?).max(1);
            let made = self.files.open(Name::Reserve, Mode::Create)?.allocate(size);
            made.inspect_err(|_| self.give_up_reserve())?;
            self.has_reserve.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
