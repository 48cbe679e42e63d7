//! Keeps a full disk from stopping open, reads and deletes.
//!
//! Commits that add data are refused while free space is below a floor, which leaves room for
//! checkpoints and compaction. In case something else takes that room too, a reserve file holds
//! some more, and is given up. It is made again before any commit may add data.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::Result;
use crate::disk::{Files, Mode, Space};
use crate::format::Name;

pub(crate) struct SpaceGuard {
    files: Arc<Files>,
    has_reserve: AtomicBool,
    /// Held while the reserve is made or given up.
    changing: Mutex<()>,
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
        Ok(Self { files, has_reserve, changing: Mutex::default() })
    }

    /// Makes a write to a log use the reserve rather than fail. The disk may fill between a delete's
    /// admission and its write.
    pub fn back_commits(self) -> Arc<Self> {
        let this = Arc::new(self);
        let weak = Arc::downgrade(&this);
        this.files.when_full(move || weak.upgrade().iter().for_each(|it| it.give_up_reserve()));
        this
    }

    /// Whether a commit may add data. If so, the reserve is in place, unless the disk cannot make one.
    pub fn has_room(&self) -> bool {
        self.mend_reserve();
        !self.is_full()
    }

    /// Whether free space is below the floor. It gives up the reserve if that is needed.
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
        let _changing = self.changing.lock();
        self.remove_reserve();
    }

    fn remove_reserve(&self) {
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

    /// Like [`restore_reserve`](Self::restore_reserve), for callers that go on without one.
    pub fn mend_reserve(&self) {
        self.restore_reserve()
            .unwrap_or_else(|error| tracing::warn!(%error, "the store has no reserve"));
    }

    /// Makes the reserve, if it is missing and there is room.
    pub fn restore_reserve(&self) -> Result<()> {
        if !self.has_reserve.load(Ordering::Relaxed) && !self.is_full() {
            let _changing = self.changing.lock();
            let size = reserve(self.files.space()?).max(1);
            let made = self.files.open(Name::Reserve, Mode::Create)?.allocate(size);
            made.inspect_err(|_| self.remove_reserve())?;
            self.has_reserve.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
