//! A file that holds some space back, for when something else fills the disk.
//!
//! That program may take whatever is freed. So the file shrinks only by what a write lacks, and
//! its last quarter is for commits alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::Result;
use crate::disk::{Files, Mode, PAGE};
use crate::format::Name;

/// Who takes room from the reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Taker {
    Commit,
    /// A flush, a merge, a checkpoint or an open.
    Work,
}

pub(super) struct Reserve {
    files: Arc<Files>,
    size: AtomicU64,
    /// See [`size_of`].
    is_usable: bool,
    /// Its size when it was last found, made, or drawn on by a commit.
    before_work: AtomicU64,
    /// Held while the file changes.
    changing: Mutex<()>,
    /// It has given room since it was found or made.
    is_drawn: AtomicBool,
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
        let (size, is_usable) = (found.unwrap_or(0), found.is_some());
        let (changing, is_drawn) = Default::default();
        Ok(Self {
            files,
            size: size.into(),
            is_usable,
            before_work: size.into(),
            changing,
            is_drawn,
        })
    }

    /// The bytes that it holds.
    pub fn size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    /// Whether it is missing, or has given room that it has yet to get back.
    pub fn is_spent(&self) -> bool {
        self.size() == 0 || self.is_drawn.load(Ordering::Relaxed)
    }

    /// The bytes that [work](Taker::Work) cannot take.
    pub fn for_commits(&self) -> u64 {
        self.before_work.load(Ordering::Relaxed) / 4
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
            Ok(()) => {
                self.before_work.store(size, Ordering::Relaxed);
                self.size.store(size, Ordering::Relaxed);
                self.is_drawn.store(false, Ordering::Relaxed);
            }
            Err(_) if self.size() > 0 && file.set_size(self.size()).is_ok() => {}
            Err(_) => self.remove(),
        }
        made
    }

    /// Frees as many bytes as `wanted` says, if `taker` may have them. It is asked in its turn, so
    /// that it sees what others have freed.
    pub fn draw(&self, taker: Taker, wanted: impl FnOnce() -> u64) {
        let _changing = self.changing.lock();
        let kept = if taker == Taker::Work { self.for_commits() } else { 0 };
        let rest = self.size().saturating_sub(wanted()).max(kept) / PAGE * PAGE;
        if rest < self.size() {
            self.is_drawn.store(true, Ordering::Relaxed);
            let shrink = || self.files.open(Name::Reserve, Mode::Write)?.set_size(rest);
            match rest > 0 && shrink().is_ok() {
                true => self.size.store(rest, Ordering::Relaxed),
                false => self.remove(),
            }
        }
        if taker == Taker::Commit {
            self.before_work.store(self.size(), Ordering::Relaxed);
        }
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
